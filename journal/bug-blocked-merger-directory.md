# A merger's directory that blocks hangs its readers and peers (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** a reader that never starts, and a peer that stores no slice and ignores SIGTERM. Their `--merger` names a path that blocks, as a hard NFS mount does.
- **Cause.** `MergerSet` reads a path on the caller's thread, without a deadline.
- **Fix.** None has been tried.
- **Test.** The expected failure `test_reader_skips_a_merger_whose_directory_blocks` in `tests/system/test_open_stream_bugs.py`.
