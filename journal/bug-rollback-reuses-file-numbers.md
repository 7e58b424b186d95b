# The manual's archive command overwrote files after a rollback

**Found by:** a model tester.

**Symptom:** After a rollback of the host's disk, `mv feed.*[0-9].stamps archive/` replaced 300 of 1,000 archived events, and `merge` exited with 0.

**Cause:** The rollback also restores `.feed.stamps.next`, so the next writer repeats numbers. The host has the same files as one that never wrote them.

**Fix:** The manual's command has `--backup=numbered`. `merge` then has both files of a number, outputs every event, and exits with 2.

**Test:** `test_archive_command_of_the_manual_keeps_a_repeated_number`.
