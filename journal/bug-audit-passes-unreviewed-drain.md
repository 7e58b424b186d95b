# The audit passed wrong answers after a drain that the host never reviewed

**Found by:** the model tester who checked the fixes of the tools.

**Symptom:** A one-way queue that hid false declarations drained, and an outage or a stop followed. The audit graded the
earlier answers `proved`, although they were 930 us wrong.

**Cause:** The host dated the disproof from the step in the round trip, and retracted the date only if four exchanges in 30 s
showed a drain. The audit took the absence of a retraction for a confirmation.

**Fix:** The dating is deleted. A disproof reaches back to the first use of the declaration, and the audit ignores the dates in
older histories.

**Rejected:** Writing the date only after a complete review. No review is evidence, because
[a drain can have the timestamps of a shorter route](bug-audit-takes-drained-queue-for-new-route.md).

**Cost:** If more routes than servers may lie get shorter than declared, all earlier answers on those declarations are
`contradicted`, even if they were right, and `restamp` and `merge` give `unknown` for those times. That also applies to histories that release
0.4.0 passed. Removing the declarations by a reload before a planned change avoids it.

**Test:** `LateEvidenceTest.OutageAfterADrainedQueueContradictsTheDeclarations`, `RouteChangeTimeOfAnEarlierReleaseIsIgnored`
and `ReloadWithoutDeclarationsBeforeAShorterRouteContradictsNothing`.
