# The audit passed the time in which the clock page was missing

**Found by:** a model tester of 0.6.0.

**Symptom:** After the page was deleted, new readers had no answer for up to 2 s, and the audit exited with 0.

**Cause:** The history had only the segments, which continue in the restored file.

**Fix:** The daemon records the time since its last check that found the page, like a stalled commit. Each deletion thus costs about 2 s of `unsynchronized` time.

**Test:** `test_time_without_a_clock_page_is_unsynchronized`.
