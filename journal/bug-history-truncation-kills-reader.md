# Truncating a history file killed a running audit

**Found by:** a tester, by reading the code.

**Symptom:** `audit`, `restamp` and `merge` ended with `SIGBUS` if a history file was truncated while they decoded it.

**Cause:** They mapped the files.

**Fix:** They read the range that they need into memory.

**Cost:** One copy of each file, and up to 16 MiB for each reading thread.

**Test:** `HistoryFilesTest.ReaderSurvivesTheTruncationOfItsFile`.
