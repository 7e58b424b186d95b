# A child's second `fork` gives the first appender `EBUSY`

**Status:** Open (DATA-5).

**Found by:** the second model tester of the library's fixes.

**Symptom:** The parent appends. Its child then forks a helper and appends before the parent's timed write, within 20 ms. In 10 of 10
trials the child succeeded, and the parent lost its unconfirmed event, with `EBUSY` from `close`. `docs/merge.md` promises that the second
appender gets the error.

**Cause:** `ForkArbiter::track_processes` resets `announcement_count_` at every `fork`, which discards another process's announcement.

**Likely fix, untried:** Count each process's own announcements, and advance `announcement_count_` at `fork` by only those.
The announcement of a process that has ended without writing must not delay later children, or keep them from finishing the file.

**Test:** `test_first_appender_keeps_its_event_if_the_child_forks_again` in `test_stamp_writer_fork_races.py` is the expected failure.
