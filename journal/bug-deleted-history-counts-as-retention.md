# Deleted history files counted as retention

**Found by:** the model tester of the operator's tools, by reading.

**Symptom:** Someone deleted a host's oldest history files, and left eight or more. The default audit of a fleet passed the host, whatever those files held.

**Cause:** The audit took the number of remaining files as evidence that the size limit had deleted the others.

**Fix:** Before the daemon deletes a file, it creates the empty file `N.oldest`, where N is the oldest file that it keeps. Only a history whose
oldest file has that marker starts late. Other missing time is a gap.

**Cost:** Time that the limit deleted is a gap too if the marker is missing: in a copy without it, and until the next deletion after an upgrade or a failure to create it.

**Test:** `HistoryRetentionTest.OnlyFilesThatTheSizeLimitDeletedAreExpired` and `test_only_expired_history_shortens_the_period`.
