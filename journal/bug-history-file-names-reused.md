# The history reused the names of archived files

**Found by:** a tester, by reading the code.

**Symptom:** After every history file was moved to an archive, the daemon wrote `0000000001.history` again, or
recreated the file that it was appending to. The next archiving then replaced the earlier file.

**Cause:** The next number came only from the files in the directory.

**Fix:** `history-number` in the state directory has the newest number, and is synced before a file gets its first
block. A file that was moved or truncated is not continued.

**Cost:** One more `fsync` for each file and each start.

**Test:** `HistoryFilesTest.DoesNotReuseTheNameOfAnArchivedFile`.
