# A child's second `fork` gives the first appender `EBUSY`

**Status:** Closed by [stamp-format-3](stamp-format-3.md): a forked child can no longer use the writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the second model tester of the library's fixes.

**Symptom:** The parent appends. Its child then forks a helper and appends before the parent's timed write, within 20 ms. In 10 of 10
trials the child succeeded, and the parent lost its unconfirmed event, with `EBUSY` from `close`. `docs/merge.md` promises that the second
appender gets the error.

**Cause:** `ForkArbiter::track_processes` resets `announcement_count_` at every `fork`, which discards another process's announcement.

**Fix:** A child that has not appended keeps the count while the announcing process runs and has not written. Every other `fork` resets it
as before, so a process that has already ended neither delays later children nor keeps them from finishing the file.

**Cost:** The child and its own children wait up to 1 s for that write, as after a single `fork`. If the parent then ends without writing,
its event is lost, and a descendant that only closes the writer leaves the file without an end record, also as after a single `fork`.

**Test:** `test_first_appender_keeps_its_event_if_the_child_forks_again` in `test_stamp_writer_fork_races.py`.
`test_grandchild_finishes_a_file_whose_first_appender_has_ended` covers the reset.
