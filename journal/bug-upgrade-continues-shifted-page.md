# An upgrade from 0.1.0 in a time namespace served wrong time

**Status:** a tested limit, with an upgrade step that replaces the fix below.

**Found by:** the model tester who audited the fixes.

**Symptom:** With `counter = "monotonic_raw"`, an offset of -2 s and silent servers, every answer after the upgrade was wrong by 2 s.

**Cause:** Release 0.1.0 leaves its namespace's offset in the values of counter kind 2. [An earlier fix](bug-time-namespace-resets-page.md)
continued any such page as kind 4.

**Fix:** That change of kind needs a readable status file. Release 0.1.0 replaces the file with its own format before its first exchange,
also after a rollback.

**Cost:** Without that file, a move into a time namespace resets the page, and answers can pause for 30 s.

**Still open:** If the new daemon runs *outside* the time namespace of release 0.1.0, it continues the shifted page. Neither the page
nor the calibration has the offset, and a reset of every page of 0.1.0 would interrupt ordinary upgrades. Upgrade inside the namespace first.

**Undone:** A comparison of the page with the system clock also reset the pages of ordinary hosts (`bug-page-reset-loses-history.md`).

**Test:** `test_upgrade_discards_a_page_with_shifted_counter_values` in `test_counter_change.py`. Its case with offset 0 is the expected failure.
