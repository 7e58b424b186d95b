# An idle child finished the file of a killed parent

**Status:** Closed by [stamp-format-3](stamp-format-3.md): a forked child can no longer use the writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of the writer and merge fixes, as a lead.

**Symptom:** The parent's buffered events were lost, but the file looked complete.

**Cause:** The child could see only the parent's writes, and not its buffer.

**Fix:** The first append after a fork raises a counter in shared memory. A child that sees it changed leaves the file
unfinished.

**Cost:** That append takes the slow path, still without a system call. An append that overlaps the `fork` in another
thread shows only with the next append or write.

**Test:** `test_idle_child_does_not_finish_a_file_that_lacks_events` in `test_stamp_writer_interference.py`.
