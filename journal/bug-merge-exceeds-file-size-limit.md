# The shared temporary file exceeds a file size limit (partly open)

**Found by:** the model tester who checked the fixes of the merge.

**Symptom:** One producer fed 24 pipes of 4 MB under a `ulimit -f` of 64 MB. The merge died of `SIGXFSZ` without a message.

**Cause:** A regression of the [shared temporary file](bug-merge-exhausts-descriptors.md), whose size is the sum over all
pipes, and whose offsets are not reused. `SIGXFSZ` had its default action.

**Fix:** The merge ignores `SIGXFSZ`, so it reports the failed write and exits with 1.

**Open:** The limit still applies to the sum, so this merge still fails. No fix of that was attempted before the code freeze.

**Test:** `test_reports_a_temporary_file_above_the_file_size_limit` and the expected failure
`test_merges_pipes_that_are_each_below_the_file_size_limit` in `test_merge_pipes.py`.
