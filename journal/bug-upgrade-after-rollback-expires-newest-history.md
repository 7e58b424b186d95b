# An upgrade after a rollback deleted the newest history

**Found by:** a model tester of 0.6.0.

**Symptom:** At `max_size_mib`, the upgrade expired the records of 0.5.0, under 2 minutes old, and kept older ones.

**Cause:** Every other series expired first.

**Fix:** Files expire in the order in which a reader gets their first blocks. That reads 64 KiB of each file, and only while two series have complete files.

**Test:** `HistoryMergeTest.OldestFilesExpireFirstInAnySeries`.
