# After `fork`, the process that appended first got `EBUSY`

**Status:** Closed by [stamp-format-3](stamp-format-3.md): a forked child can no longer use the writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of the clients.

**Symptom:** The parent appended, then the child, and the parent's events were dropped in 20 of 20 runs. Its `close` reported that.

**Cause:** A child claims the file in its first append, and the parent only at its next background write.

**Fix:** The child's first append waits for the write of a process that has announced an append. Refusing at once would fail the child
of `daemon` if another thread had appended before the parent's `_exit`.

**Regression:** It also waited 1 s for each writer of a parent that had ended, as the model tester of the library's fixes found. A pidfd now ends the wait
(`test_child_does_not_wait_for_the_write_of_a_parent_that_has_ended`).

**Cost:** That append waits 1 s if the other process has stalled or called `exec`, and then claims the file. A child in a new PID namespace
does not see its parent, and claims the file at once; the parent's `close` reports `EBUSY`.

**Test:** `test_child_gets_an_error_if_its_parent_has_buffered_an_event`.
