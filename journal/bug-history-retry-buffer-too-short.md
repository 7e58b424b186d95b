# A disk fault of five minutes left a gap in the history

**Found by:** the model tester of the audit.

**Symptom:** With `poll_interval = "100ms"` or `max_size_mib = 1`, a disk that was full for 330 s left a gap of 256 to
291 s, although 15 minutes are promised. A full buffer also dropped later alarms.

**Cause:** The retry buffer was limited to 256 KiB and to the size of one file, whatever the rate of records.

**Fix:** The buffer is limited by age, and is written across several files. After 15 minutes it still accepts 1 MiB of
blocks with alarms. It never exceeds half of `max_size_mib`, because a larger backlog would rotate out the history
from before the fault.

**Cost:** About 5 MB of memory during a long fault with polls of 100 ms. Nothing with the default settings.

**Test:** `HistoryFilesTest.KeepsFifteenMinutesOfAFaultAtAnyRateAndLaterAlarms`.
`LongRunOfFsyncErrorsKeepsTheEarlierHistory` expected the old limit of one file, and now expects 32 retried blocks in
place of 4.
