# A child in another time namespace rotated at the wrong age

**Status:** Closed by [stamp-format-3](stamp-format-3.md): a forked child can no longer use the writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of the clients.

**Symptom:** With a negative offset, the child wrote 1 file in place of 6. A positive offset rotated early.

**Cause:** The file's creation time was on the parent's `CLOCK_MONOTONIC`.

**Fix:** The age excludes the difference of the two offsets. Reading them needs `/proc`.

**Cost:** None.

**Test:** `test_file_age_does_not_depend_on_the_time_namespace` in `test_stamp_writer_lifetime.py`.
