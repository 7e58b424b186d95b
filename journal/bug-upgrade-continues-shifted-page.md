# An upgrade from 0.1.0 in a time namespace served wrong time

**Found by:** the model tester who audited the fixes.

**Symptom:** With `counter = "monotonic_raw"`, an offset of -2 s and silent servers, every answer after the upgrade was wrong by 2 s.

**Cause:** Release 0.1.0 leaves its namespace's offset in the values of counter kind 2. [An earlier fix](bug-time-namespace-resets-page.md)
continued any such page as kind 4.

**Fix:** That change of kind needs a readable status file. Release 0.1.0 replaces the file with its own format before its first exchange,
also after a rollback.

**Cost:** Without that file, a move into a time namespace resets the page, and answers can pause for 30 s.

**Second case:** A new daemon *outside* the namespace found a page of its own kind, and continued it. Neither the page nor the
calibration has the offset.

**Fix:** A time namespace does not shift the system clock. Without a readable status file, a page of kind 2 now continues only if its
interval contains the system clock's time. A shifted page passes only if the system clock is wrong by the same offset, to within the
page's bound. An offset below that bound is such a case.

**Cost:** On a host without a TSC, an upgrade from 0.1.0, or a restart without the status file, resets the page if the system clock is
not synchronized or the page has stopped answering. Answers can then pause for 30 s.

**Not chosen:** A reset of every page of 0.1.0 interrupts all such upgrades, which `test_running_readers_stay_right_through_an_upgrade`
forbids. File timestamps give the offset only to some milliseconds, and tmpfs has none for writes through a mapping.

**Test:** `test_upgrade_discards_a_page_with_shifted_counter_values` in `test_counter_change.py`.
