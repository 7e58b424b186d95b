# A deletion during a fleet audit failed a healthy host

**Found by:** the model tester of the operator's tools.

**Symptom:** By reading: if the size limit deleted a file between the audit's two passes over a live history, its time was a gap.

**Cause:** The host's start came from the first pass.

**Fix:** A host with a gap is read again, up to three times, if its oldest file has changed. That excludes hosts that share a machine ID, whose starts must agree to reveal a copy.

**Test:** `StepCheckpointTest.DeletionBetweenThePassesOfAFleetAuditIsNoGap`.
