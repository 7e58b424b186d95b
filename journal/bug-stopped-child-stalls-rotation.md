# A child that was stopped in its exit stalled its parent's writer

**Status:** Closed by [stamp-format-3](stamp-format-3.md): a forked child can no longer use the writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of the clients.

**Symptom:** An idle child got SIGSTOP in the `fsync` of its exit. The parent stopped at its second rotation, and a kill lost 2,702 of 3,000 events.

**Cause:** The processes [share write errors](bug-close-confirms-unsynced-file.md), and held one mutex across each `fsync` for that.

**Fix:** Each sync holds any one of 64 robust mutexes. Only `close` waits for the others, after it has written and synced its events.

**Cost:** `close` still waits for the stopped process, which may have received its write error. 64 processes that are all stopped in a sync stall a rotation.

**Test:** `test_child_that_is_stopped_in_its_sync_does_not_delay_rotation`.
