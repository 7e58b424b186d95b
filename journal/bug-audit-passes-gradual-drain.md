# The audit passed wrong answers after a queue drained gradually

**Found by:** the model tester who checked the fixes of the audit.

**Symptom:** A reverse queue hid false declarations, and drained at 10 to 40 us/s. The host disproved them, but the audit
passed the earlier answers, which were 320 us wrong.

**Cause:** Each fall of 20 us counted as a change of route, because the path's limits followed the drain. Such a step dated
any disproof of the next 3 minutes.

**Fix:** A step needs 8 exchanges before it in which the lowest round trip fell by less than 20 us, and expires if the
declaration outlasts two more exchanges. The host also [reviews it](bug-audit-contradicts-shorter-route.md) for 30 s.

**Cost:** Routes that get shorter gradually, or in steps a few seconds apart, contradict all earlier answers on their
declarations, even if both directions fall equally.

**Still open:** A sudden drain that ends below the declared sum by less than about twice the servers' error. Its timestamps
are those of a route that got shorter under true declarations, as in [the other open case](bug-audit-takes-drained-queue-for-new-route.md).

**Test:** `LateEvidenceTest.QueueThatDrainsGraduallyContradictsTheDeclarationsThatItHid`. The expected failure is
`QueueThatDrainsToJustBelowTheDeclarationsContradictsThem`.
