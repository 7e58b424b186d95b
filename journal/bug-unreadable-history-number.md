# An unreadable `history-number` restarted the numbering

**Found by:** the model tester who audited the fixes.

**Symptom:** The file belonged to root with mode 0600, and `history/` was archived. The daemon wrote `0000000001.history` again.

**Cause:** A failed read counted as 0, and the [fix for read-only backups](bug-read-only-backup-stops-history.md) replaced the file.

**Fix:** Any failure to read an existing record is an error, which `status` reports, unless this daemon has already recorded a number.

**Cost:** The blocks wait in memory until the file is readable or deleted, as with any other disk fault.

**Test:** `HistoryFilesTest.DoesNotReuseANameWhileTheNumberIsUnreadable`.
