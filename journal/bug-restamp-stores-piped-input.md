# `restamp` stored all of a piped input in `TMPDIR`

**Found by:** the model developer who fixed the [deadlock on a shared producer](bug-merge-deadlocks-on-shared-producer.md).

**Symptom:** `restamp -` needed space for its whole input past 1 MiB, in addition to that for its rows.

**Cause:** A pipe stored its bytes until the merge's copy check had ended, and `restamp` has no such check.

**Fix:** Only the merge opens its inputs in the mode that stores them.

**Cost:** None.

**Test:** `test_restamp_does_not_store_its_pipe` in `test_merge_pipes.py`.
