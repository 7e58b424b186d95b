# The shared temporary file exceeds a file size limit

**Found by:** the model tester who checked the fixes of the merge.

**Symptom:** One producer fed 24 pipes of 4 MB under a `ulimit -f` of 64 MB. The merge died of `SIGXFSZ` without a message.

**Cause:** A regression of the [shared temporary file](bug-merge-exhausts-descriptors.md), whose size is the sum over all
pipes, and whose offsets are not reused. `SIGXFSZ` had its default action.

**Fix:** The pipes continue in a new temporary file before the current one would exceed `RLIMIT_FSIZE`. The merge also ignores
`SIGXFSZ`, so it reports a write that still fails, and exits with 1.

**Cost:** One descriptor for each such file, until its bytes are merged. A limit below about 1.1 MiB allows no pipe to be stored.

**Test:** `test_merges_pipes_that_are_each_below_the_file_size_limit` and
`test_reports_a_temporary_file_above_the_file_size_limit` in `test_merge_pipes.py`.
