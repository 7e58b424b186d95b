# The merge's memory grew with the length of a rotated series

- **Found by** a model tester of 0.6.0.
- **Showed as** 913 MiB for one writer's 10^8 events in 24,000 files, against 155 MiB for one file.
- **Cause.** A round ends where the first input runs out of decoded events, so every input decoded its first block at the start.
- **Fix.** A file's first block header and its disorder give a lower bound of its times, and it stays unread until a round reaches that. The same merge takes 168 MiB, against 128 for one file.
  Files with counter events, salvaged ones and other formats have no such bound.
- **Test.** `StampSeriesTest.DecodesOnlyFilesNearTheMergedTime`, and `tests/system/test_merge_memory.py`.
