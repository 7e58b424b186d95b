# A power loss at a rotation skipped a file number

**Found by:** the model tester of the audit's fixes.

**Symptom:** The audit took the skipped number for a lost file with unknown steps.

**Cause:** The writer recorded the number before it created the file. A failed creation skipped one too.

**Fix:** It creates the file and syncs the directory first.

**Cost:** One more sync for each file.

**Test:** `StepCheckpointTest.ExitBeforeTheCreationOfAFileSkipsNoNumber`.
