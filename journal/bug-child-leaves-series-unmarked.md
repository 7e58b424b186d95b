# A child that continued a series did not restore the continuation mark

**Status:** Closed by [stamp-format-3](stamp-format-3.md): a forked child can no longer use the writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of the writer and merge fixes.

**Symptom:** A copied series that lacked the child's file gave 100 of 200 events and no warning.

**Cause:** The parent's close cleared the mark, and the child restored it only in a file that it still had open.

**Fix:** The first write after a fork also restores the mark of a file that was already rotated out.

**Cost:** One `open` after a fork, and one `fsync` if the mark was cleared.

**Test:** `test_child_restores_the_continuation_mark` in `test_stamp_writer_interference.py`.
