# A parent that is killed inside `close` gives its child `EBUSY`

**Status:** Closed by [stamp-format-3](stamp-format-3.md): a forked child can no longer use the writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of stamp files and the audit.

**Symptom:** In 20 of 300 timed kills of a parent with a non-rotating writer, the child, which was the only appender, got `EBUSY`,
and `merge` exited with 2.

**Cause:** `try_finish_file` sets its watch after `claim_finish()`. A kill between them leaves no watch, so `resume_finished_file`
had to assume that an archiver had read the end record.

**Fix:** If the shared file offset shows that no whole end record was written, the child continues without consulting the watch.

**Cost:** One `lseek` for each resumed file.

**Test:** `test_child_continues_a_file_whose_parent_was_killed_before_its_watch` in `test_stamp_writer_fork_races.py`.
