# A restored history file hid a corrupt checkpoint

**Found by:** the model tester of the fleet audit's fixes.

**Symptom:** The checkpoint of a deleted step back was corrupt. After an operator copied the last deleted file back, answers that were 200 ms wrong became `proved`, and the audit listed no defect.

**Cause:** `recover_checkpoint()` skipped a corrupt checkpoint of any file but the oldest, as if an interrupted deletion had torn it. The next deletion overwrote it.

**Fix:** Every corrupt checkpoint is a defect and stands for unknown steps, and no deletion overwrites it.

**Cost:** That includes a torn one whose files still exist. A later step forward then contradicts all earlier answers.
That stays open, with the expected failure `DeletionRewritesATornCheckpoint`. Writing the checkpoint through a temporary file is untried.

**Test:** `StepCheckpointTest.RestoredFileKeepsTheUnknownStepsOfACorruptCheckpoint`.
