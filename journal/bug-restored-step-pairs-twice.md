# A restored step forward hides a later step back

**Found by:** the model tester of the fleet audit's fixes.

**Symptom:** All servers are 200 ms behind twice, and the size limit has deleted the first episode. An operator restores the files with its step forward, but not those with its step back. The second episode's wrong answers become `proved`, and `restamp` converts them, until the next deletion.

**Cause:** `merge_deferred_steps()` keeps the restored step forward, although the checkpoint shows that it was paired. It then pairs with the second step back.

**Open.** No fix was attempted.

**Test:** the expected failure `StepCheckpointTest.RestoredStepForwardDoesNotPairWithALaterStepBack`.
