# A restored history file hid a corrupt checkpoint

**Found by:** the model tester of the fleet audit's fixes.

**Symptom:** The checkpoint of a deleted step back was corrupt. After an operator copied the last deleted file back, answers that were 200 ms wrong became `proved`, and the audit listed no defect.

**Cause:** `recover_checkpoint()` skipped a corrupt checkpoint of any file but the oldest, as if an interrupted deletion had torn it. The next deletion overwrote it.

**Fix:** Every corrupt checkpoint is a defect. At first no deletion overwrote one, so a checkpoint that a power loss had torn stayed for good.
Now the daemon writes a temporary file and renames it. On a full disk it still deletes first and then writes again.
[Missing files stand for unknown steps](bug-retention-forgets-step-back.md), so a summary of restored files can safely replace a corrupt checkpoint.

**Cost:** A crash between that deletion and the second write leaves the deleted steps unknown.

**Test:** `StepCheckpointTest.RestoredFileKeepsTheUnknownStepsOfACorruptCheckpoint`, `DeletionRewritesATornCheckpoint` and
`CrashDuringTheWriteOfACheckpointLeavesNoDefect`.
