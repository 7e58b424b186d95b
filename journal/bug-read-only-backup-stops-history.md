# The daemon recorded nothing after a restore of read-only files

**Found by:** the model tester of the operator's tools.

**Symptom:** After `cp -r` of a backup whose files had mode 0444, every append failed, also after a restart.

**Cause:** `HistoryWriter` selected the last file whenever it had space, even if it could not be opened.

**Fix:** It then starts a new file. It also recreates a read-only `history-number`. A directory without write permission
remains a disk fault, which `status` reports.

**Cost:** One more `open` for each selection of a file.

**Test:** `HistoryFilesTest.ContinuesAfterReadOnlyFilesOfABackup`.
