# A running daemon overwrote a restored history

**Found by:** the model tester of the operator's tools.

**Symptom:** After a lost state directory, the operator copied the backup of `history/` back. The daemon overwrote 35 of
its 35 s, without an error.

**Cause:** The writer wrote at its remembered offset, and noticed only a shorter file.

**Fix:** Before each write it lists the directory. If its file has a size that its own writes do not explain, or a later
file exists, it starts a new file after the newest.

**Cost:** One listing of the directory for each write.

**Test:** `HistoryFilesTest.DoesNotOverwriteABackupThatIsRestoredWhileItRuns`.
