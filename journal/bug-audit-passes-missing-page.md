# The audit passed the time in which the clock page was missing

**Found by:** a model tester of 0.6.0.

**Symptom:** After the page was deleted, new readers had no answer for up to 2 s, and the audit exited with 0.

**Cause:** The history had only the segments, which continue in the restored file.

**Fix:** The daemon records the time since its last check that found the page, like a stalled commit. Each deletion thus costs about 2 s of `unsynchronized` time.

**Why that is listed although attached readers keep their answers:** a program that starts in that time gets none. A host on which one did, and a host on which none did, have the same records, because readers write nothing.
The audit vouches for every read, so it fails both. The file does not show when it was deleted, so the period starts at the last check.

**Test:** `test_time_without_a_clock_page_is_unsynchronized`.
