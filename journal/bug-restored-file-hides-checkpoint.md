# A restored history file made wrong answers pass

**Found by:** the model tester of the audit's fixes.

**Symptom:** The size limit had deleted a step back. After an operator copied the last deleted file back, answers that were 200 ms wrong became `proved`, and `restamp` converted them.

**Cause:** Readers ignored the [checkpoint](bug-retention-forgets-step-back.md) of any file but the oldest, and the next deletion removed it.

**Fix:** The steps of a later checkpoint apply at the first block of its file. The checkpoint stays until that file is deleted.

**Cost:** One more read of that file while restored files precede it.

**Test:** `StepCheckpointTest.RestoredFilesKeepTheCheckpoint`.
