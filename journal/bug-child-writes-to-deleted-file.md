# A child confirmed events in a resumed file that had been deleted

**Status:** Closed by [stamp-format-3](stamp-format-3.md): a forked child can no longer use the writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of the writer and merge fixes, as a lead.

**Symptom:** The parent closed its file, the child resumed it, and the parent's archiver deleted it. The child's `close`
succeeded.

**Cause:** The child checked the link count only when it resumed the file.

**Fix:** It checks after every write to a resumed file, and fails with `EBUSY`, so these events are not confirmed. A
deletion after the confirmation is beyond the writer's control; a rotating writer avoids it, because the child starts a
new file.

**Cost:** One `fstat` for each write to a resumed file.

**Test:** `test_child_gets_an_error_if_the_resumed_file_is_deleted` in `test_stamp_writer_interference.py`.
