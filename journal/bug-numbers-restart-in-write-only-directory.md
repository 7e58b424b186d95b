# File numbers restarted in a write-only directory

**Found by:** a model tester of 0.6.0.

**Symptom:** A second user's writer began at 0, and the archive's file was replaced.

**Cause:** An unreadable attribute counted as the number 0.

**Fix:** The number is always in `.NAME.next` too. With only an unreadable attribute, the creation fails.
See [the writer's invariant](writer-files.md).

**Test:** `test_user_who_cannot_read_the_directory_reuses_no_number`.
