# A shorter route contradicted the whole history

**Found by:** the model tester who checked the fixes of the audit.

**Symptom:** Six routes went from 2 ms to 1 ms each way. The audit contradicted all earlier answers on 15 of 16 hosts.

**Cause:** The [check for a drained queue](bug-audit-takes-drained-queue-for-new-route.md) used the midpoint of one exchange.
The daemon reads the replies after a disproof late, which counts as reverse delay.

**Fix:** The host dates the disproof at once, and checks the midpoint of the lowest delays from the fourth exchange on, for
30 s. If that fails, it writes a block without the date, and the audit contradicts the whole use. The audit does the same if the
records of the disproof end within 4 s.

**Cost:** A stop or a removal of the declarations in those 4 s, or a crash before the next write, contradicts the earlier
answers. After a drained queue, an audit in the few seconds before the retraction still passes them.

**Test:** `LateEvidenceTest.LateFirstReplyOnAShorterRouteContradictsNothingEarlier`, `ShorterRouteWithQueueingContradictsNothingEarlier` and
`StopBeforeTheReviewOfADrainedQueueContradictsTheDeclarations`.
