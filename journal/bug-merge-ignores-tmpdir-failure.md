# A full `TMPDIR` made the merge replace its output with an empty one

**Found by:** the model tester of the merge fixes.

**Symptom:** Two pipes that start with over 1 MiB of equal events gave 0 of 400,000 rows, a false copy warning and exit code 2.

**Cause:** The copy check took any read error for the end of the contents, and `MergeSource` took any error for a defect
of the input.

**Fix:** Both return an `ErrorKind::kFailure`, so the merge stops with exit code 1 and keeps the earlier output.

**Cost:** None.

**Test:** `test_stops_if_the_copy_check_cannot_store_a_pipe` in `test_merge_pipes.py`.
