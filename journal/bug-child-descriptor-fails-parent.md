# A child that closed its descriptors failed its parent's writer

**Status:** Closed by [stamp-format-3](stamp-format-3.md): a forked child can no longer use the writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of the writer's and the merge's fixes.

**Symptom:** The parent got a permanent `EBADF`, and lost its buffered events.

**Cause:** The child's close synced a stale descriptor, and shared the error.

**Fix:** An idle child first compares the inodes of its descriptors. On a mismatch, only its own close gives `EBADF`.

**Cost:** Two `fstat` calls for each file.

**Test:** `test_child_without_descriptors_does_not_fail_its_parent`.
