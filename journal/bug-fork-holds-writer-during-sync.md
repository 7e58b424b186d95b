# `fork` stopped a writer while its rotated file was synced

**Found by:** the model tester of the clients, as a lead.

**Symptom:** One thread called `fork` while the `fsync` of another thread's rotated file was stalled. No later event reached the
next file, so a kill would have lost them, and a full buffer would have refused more.

**Cause:** The fork handler held the writer's mutex while it waited for the sync.

**Fix:** It waits for the running sync first, and then takes the mutex. `exit` does the same.

**Cost:** None known. `fork` itself still waits, and with it `create_file`, `close_file` and, in `os.fork`, all Python threads.
The child's `close_file` confirms the earlier files too, and the result of the parent's sync could not reach it otherwise.

**Test:** `test_fork_that_waits_for_a_sync_does_not_stop_the_same_writer` in `test_stamp_writer_lifetime.py`.
