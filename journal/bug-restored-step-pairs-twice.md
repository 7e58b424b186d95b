# A restored step forward hides a later step back

**Found by:** the model tester of the fleet audit's fixes.

**Symptom:** All servers are 200 ms behind twice, and the size limit has deleted the first episode. An operator restores the files with its step forward, but not those with its step back. The second episode's wrong answers become `proved`, and `restamp` converts them, until the next deletion.

**Cause:** `merge_deferred_steps()` keeps the restored step forward, although the checkpoint shows that it was paired. It then pairs with the second step back.

**Fix:** The invariant is that restored files can add doubt after a checkpoint, but never remove any. At a checkpoint, `skip_missing_blocks()` closes
the steps forward that it lacks, and continues from its segments. Otherwise the step would be measured again across files that were not restored.
The same test showed two more faults: restored files passed although they lay between two deleted steps, or before a deleted step back.
The checkpoint now also keeps the periods between undone steps, and its open steps apply to restored files.

**Cost:** Restored files with a step that the checkpoint lacks are contradicted as a whole if later files are still missing.

**Test:** `StepCheckpointTest.RestoredStepForwardDoesNotPairWithALaterStepBack`, `NoRangeOfRestoredFilesPassesAWrongAnswer`,
`DeletedStepBackContradictsEarlierRestoredFiles` and `RestoredFilesBetweenDeletedStepsOfAnEarlierBootAreContradicted`.
