# A late restore after a step back leaves a gap

**Status:** Closed: files have a series, and the audit merges several directories; see [the redesign](audit-evidence.md). The rest describes 0.5.0.

**Found by:** the model tester who checked the fixes of the tools, by reading.

**Symptom:** In one boot, the servers step back and the daemon loses its state directory. A backup is then restored, whose times
are later than those of the new files. The audit grades the backup's time `gap` instead of `contradicted`. It does not pass it.

**Cause:** A file counted as older only if both its counter and its time were, so the backup followed the new files and was skipped as a repetition.

**Fix:** A file of the same run is also older if its counter, its `CLOCK_MONOTONIC` and its system clock all are.

The system clock may have stepped back with the servers. A machine that resumes from an old memory snapshot also has
the same run ID, lower counter values and later times, and taking such files for a backup [deletes the newest ones](bug-audit-mixes-counter-sources.md).
The run's newest file tells them apart: only after a backup does it continue the estimate of the first files.

**Still open** if the daemon writes nothing in that boot after the restore. The files are then those of a resumed snapshot.

**Test:** `test_backup_from_before_a_step_back_is_contradicted` in `test_audit_late_restore.py`, whose last case is the expected failure.
