# A stalled disk dropped history after a few minutes of fast polls

**Found by:** a developer, by reading, while fixing the retry buffer.

**Symptom:** Fast polls flush the history about once a second. Behind a write that does not return, the queue of 256
tasks was then full after about 4 minutes, although 15 are promised. This was not reproduced on a real daemon.

**Cause:** Each flush took one task.

**Fix:** Blocks join a batch that is still waiting, for up to 10 s, so the queue holds about 40 minutes at any rate.

**Cost:** None.

**Test:** `HistoryBatcherTest.FifteenMinutesOfFrequentBlocksFitBehindAStalledTask`.
