# `uncertain` differed between the stream and `merge`

**Found by:** the first comparison of [the live stream](live-stream.md) with the batch merge.

**Symptom:** A file of unchanged reads later got another kind of stamp. The stream had `uncertain` 0 for its earlier events, and `merge` 1. Both are true.

**Cause:** The clock identifier describes a whole file, and `merge` takes it from the last block.

**Fix:** A rotating writer begins its next file before such a stamp. That file has no identifier, so the number of files at most doubles.

**Still open** without rotation, and for reads of a second clock page, where alternating clocks would begin a file for each block. Revising the earlier slices would replace correct flags by weaker ones,
and an identifier for each block would change the slice format.

**Tests:** `RotationKeepsTheClockIdentifierOfTheEarlierReads`. `test_file_that_loses_its_clock_identifier_differs_only_in_earlier_flags` shows the open case.
