# The audit passed wrong answers after a queue drained gradually

**Found by:** the model tester who checked the fixes of the audit.

**Symptom:** A reverse queue hid false declarations, and drained at 10 to 40 us/s. The host disproved them, but the audit
passed the earlier answers, which were 320 us wrong.

**Cause:** Each fall of 20 us counted as a change of route, because the path's limits followed the drain. Such a step dated
any disproof of the next 3 minutes.

**Fix:** A disproof [contradicts the whole use of the declaration](bug-audit-passes-unreviewed-drain.md), which also gives the cost.

**Test:** `LateEvidenceTest.QueueThatDrainsGraduallyContradictsTheDeclarationsThatItHid` and
`QueueThatDrainsToJustBelowTheDeclarationsContradictsThem`.
