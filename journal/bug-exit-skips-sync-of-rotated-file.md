# A file that was rotated at exit() was never synced

**Found by:** the model tester of the clients.

**Symptom:** The file looked complete, and none of its 100 events survived a power loss.

**Cause:** The exit handler wrote the buffer, but did not wait for the thread that syncs.

**Fix:** It waits.

**Cost:** `exit()` can take as long as one `fsync`.

**Test:** `test_exit_waits_for_the_sync_of_a_rotated_file` in `test_stamp_writer.py`.
