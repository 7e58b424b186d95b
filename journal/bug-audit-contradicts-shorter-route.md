# A shorter route contradicts the whole history

**Status:** Closed: that time is graded by the bound that rests on no declaration; see [the redesign](audit-evidence.md). The rest describes 0.5.0.

**Found by:** the model tester who checked the fixes of the audit.

**Symptom:** Six routes went from 2 ms to 1 ms each way. The audit contradicted all earlier answers on 15 of 16 hosts.

**Cause:** A shorter route under true declarations has [the same timestamps](bug-audit-takes-drained-queue-for-new-route.md) as the
drain of a queue that hid false ones.

**Still open:** No fix is possible that does not pass wrong answers. Three rules that dated the disproof did so, and
[were deleted](bug-audit-passes-unreviewed-drain.md). Remove the declarations by a reload before a route gets shorter.

**Test:** The expected failures are `LateEvidenceTest.LateFirstReplyOnAShorterRouteContradictsNothingEarlier`,
`ShorterRouteWithQueueingContradictsNothingEarlier` and `RecordedHistoryTest.RouteThatGetsShorterKeepsTheEarlierAnswers`.
