# Damaged blocks hid a step

**Found by:** a model tester of 0.6.0.

**Symptom:** The end of a boot's history was corrupt. After a reboot, or with an older backup, the audit passed answers that were 200 ms wrong.

**Cause:** Any block that was read later ended the doubt.

**Fix:** Only a later quorum of the same run, or an intact copy of those bytes, ends it. One torn append is exempt, and so are periods after that boot. See [the invariant](audit-positive-evidence.md).

**Test:** `test_damaged_end_of_a_boot_fails_earlier_answers_unless_a_backup_has_it` and `FleetModelTest`.
