# An idle child's `close` leaves the series marked as running

**Status:** Closed by [stamp-format-3](stamp-format-3.md): a forked child can no longer use the writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of stamp files and the audit.

**Symptom:** The parent rotates by age after `fork` and calls `_exit`. The child's `close` succeeds, but `merge` warns that later
files may be missing (5 of 5 trials).

**Cause:** After `kFileFinished` with a whole end record, `try_finish_file` ignored `ends_series`.

**Fix:** It removes the mark with `rewrite_finished_metadata`, as a process does after its own rotation. An archived file stays unchanged.

**Cost:** One more `fsync` in such a `close`.

**Test:** `test_idle_child_ends_a_series_that_its_parent_rotated` in `test_stamp_writer_fork_races.py`.
