# One late event made every later slice of its file eight times as expensive

**Status:** Partly fixed. The remaining cost is a [limit](../docs/stream.md#limits).

**Found by:** a model tester of the stream at its limits.

**Symptom:** Each of 20 files had one event that was 900 ms late. Later slices of 40 million events took 5.3 to 6.1 core-seconds instead of 0.7, and wrote 2.2 GB to `TMPDIR`.

**Cause:** A range of blocks took its disorder from the totals of the whole file, so no event was settled before the range's end.

**Fix:** The range's own block headers limit its disorder. The same run takes 1.9 core-seconds against 0.5, and writes nothing to `TMPDIR`. A header cannot show that its block is in order, so such a file still takes the sorting path.

**Test:** `LateEventDoesNotUnsettleTheLaterBlocksOfItsFile`.
