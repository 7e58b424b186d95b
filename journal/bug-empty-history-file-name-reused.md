# The history reused the name of an archived empty file

**Found by:** the model tester of the writer and merge fixes, as a lead.

**Symptom:** A full disk left an empty history file. After it was archived, the daemon created a file of that name again.

**Cause:** The writer noticed a moved file only by its lower size, and created a file before it recorded the number.

**Fix:** A missing file counts as moved whatever its size was, and the number is recorded first.

**Cost:** None.

**Test:** `HistoryFilesTest.DoesNotReuseTheNameOfAnArchivedEmptyFile` and `CreatesNoFileBeforeItsNumberIsRecorded`.
