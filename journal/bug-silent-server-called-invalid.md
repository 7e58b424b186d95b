# An unreachable server had the verdict `invalid_replies`

**Found by:** the model tester of a cluster's record.

**Symptom:** The network duplicated a server's last reply, and the alert for an unreachable server stayed off for 3
minutes.

**Cause:** Any dropped packet of the last 3 minutes gave that verdict.

**Fix:** A dropped packet counts only as long as a valid one would, and not if it came just after the last valid reply.

**Cost:** None.

**Test:** `StaleEvidenceTest.ServerIsSilentAfterItsLastInvalidReply`.
