# A slow late restore hid records

**Status:** Closed: files have a series, and the audit merges several directories; see [the redesign](audit-evidence.md). The rest describes 0.5.0.

**Found by:** the model tester who checked the fixes of the audit.

**Symptom:** `cp -n` of a backup spanned one write of the daemon. The audit showed a gap for the later files of the backup
and for the daemon's first file.

**Cause:** The daemon took the next number of the partial copy. The readers moved that file to the front with the backup
around it, and skipped what followed as repetitions.

**Fix:** Only the files that are older than the first one move to the front.

**Cost:** None.

**Limit:** The copy keeps only one of two files with the same name, as the manual says.

**Test:** `LateRestoreTest.FileThatTheDaemonStartsDuringTheCopyIsNotPartOfTheBackup`.
