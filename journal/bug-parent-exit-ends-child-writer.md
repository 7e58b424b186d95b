# An idle parent's exit ended the writer of its child

**Status:** Closed by [stamp-format-3](stamp-format-3.md): a forked child can no longer use the writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of data.

**Symptom:** After `if os.fork(): sys.exit()`, 1,000 appends succeeded and were lost, and the file looked complete.

**Cause:** The parent's finalizer wrote the end record, and only a rotating writer could continue after one.

**Fix:** The child removes the end record and continues, in every language. A robust mutex in shared memory orders
that after the parent's write. If the file was deleted meanwhile, the child gets `EBUSY`.

**Cost:** The file looks complete between the two steps.

**Rejected:** Only flushing at the exit of a parent. Each program that had started a helper process would then leave
an unfinished file.

**Test:** `test_child_continues_after_its_parent_has_finished_the_file` in `test_stamp_writer.py`.
