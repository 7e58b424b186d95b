# A partial restore contradicted right answers from before a freeze

**Found by:** the model tester of the audit's fixes.

**Symptom:** All restored answers were contradicted if their boot later had a freeze in files that were not restored.

**Cause:** The audit measured the freeze again across the missing files, and took it for a step that the checkpoint lacked.

**Fix:** `check_missing_blocks()` first subtracts the steps that the checkpoint has.

**Test:** `StepCheckpointTest.PartialRestoreBeforeAFreezeKeepsTheGrades`.
