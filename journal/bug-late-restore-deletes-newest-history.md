# After a late restore, the daemon deleted its newest history

**Status:** Closed: files have a series, and the audit merges several directories; see [the redesign](audit-evidence.md). The rest describes 0.5.0.

**Found by:** the second model tester of the operator's tools.

**Symptom:** After a lost state directory, the daemon wrote files 1 to 4, and the operator copied back a backup with files
7 to 22. At the size limit, the next write deleted files 1 to 4, which were in no backup. Below it, in the same boot, the
audit showed the restored period as a gap.

**Cause:** The writer and the readers took a file's number for its age. The audit skips blocks with an earlier counter as
repetitions.

**Fix:** Both move a run of files to the front if it ends before the first file, and the counter proves that or the first
files are continued after it. The writer never appends to such a run.

Sorting all files by time was rejected: it would hide a step back of the servers from the audit. Renaming the daemon's
files was rejected: a copy in progress would overwrite them under their new names.

**Cost:** Each listing by age reads up to 32 KiB of every file. The writer lists so at its start and at each rotation.

**Limit:** A copy still replaces the daemon's files that have the same names, as the manual says.

**Test:** `LateRestoreTest`.
