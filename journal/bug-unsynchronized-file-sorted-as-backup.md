# A new history file was taken for a restored backup

**Found by:** the model tester of the operator's tools.

**Symptom:** After a reboot without servers and with the system clock a day behind, the audit started a day early and counted a reboot too many. The size limit would have deleted that file first, with any answers after its first 32 KiB.

**Cause:** Files were ordered by one early block each, which the system clock dated if it had no estimate.

**Fix:** A file is dated by an estimate in it, or else by one of the same run in another file. A file without either shows no backup, and moves only with an adjacent one.

**Cost:** Each listing reads the whole of a file that starts without an estimate.

**Test:** `test_file_that_starts_without_an_estimate_is_no_backup`, `test_answers_between_two_outages_are_no_backup` and `test_backup_is_found_among_files_without_an_estimate`.
