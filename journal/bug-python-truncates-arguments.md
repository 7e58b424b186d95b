# Python truncated stamp fields and paths silently

**Found by:** the model tester of the clients.

**Symptom:** `append_stamp` wrote a time of 2^64 + 5 as 5. A path ended at its first null byte.

**Cause:** ctypes does not check either.

**Fix:** Both raise `ValueError`.

**Cost:** Three comparisons for each append in Python.

**Test:** `test_value_that_c_would_truncate_is_refused` in `test_stamp_writer.py`.
