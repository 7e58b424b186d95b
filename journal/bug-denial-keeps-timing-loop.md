# One denial kept a timing loop synchronized

**Found by:** the model tester of the network.

**Symptom:** The only independent server sent DENY, and hosts that feed each other stayed `synchronized`.

**Cause:** Its last exchange counted for four of its current poll intervals, which a denial raises to minutes.

**Fix:** An exchange counts for four of the intervals that applied when it arrived. That covers RATE too.

**Cost:** None.

**Test:** `StaleEvidenceTest.DenialDoesNotKeepATimingLoopFresh`.
