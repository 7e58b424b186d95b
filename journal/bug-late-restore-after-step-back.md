# A late restore after a step back leaves a gap

**Found by:** the model tester who checked the fixes of the tools, by reading.

**Symptom:** In one boot, the servers step back and the daemon loses its state directory. A backup is then restored, whose times
are later than those of the new files. The audit grades the backup's time `gap` instead of `contradicted`. It does not pass it.

**Cause:** A file counts as older only if both its counter and its time are, so the backup follows the new files and is skipped as a repetition.

**Still open:** The counter alone cannot decide. A new page after a restart of the counter also has the same run ID, lower counter values
and later times, and taking it for a backup [deleted the newest files](bug-audit-mixes-counter-sources.md). Restore before the daemon's first start.

**Test:** The expected failure is a case of `test_backup_from_before_a_step_back_is_contradicted` in `test_audit_late_restore.py`.
