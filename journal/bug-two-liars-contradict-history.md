# Two liars and one disproved declaration contradict the whole history

**Status:** Closed: that time is graded by the bound that rests on no declaration; see [the redesign](audit-evidence.md). The rest describes 0.5.0.

**Found by:** the model tester who checked the fixes of the audit.

**Symptom:** One route got shorter. 210 s later, two other servers overstated their residence times. Their true
declarations became disproved, and the audit contradicted right answers from before any fault.

**Cause:** `review_suspect_paths` counts the disproved path as the third that the other servers exclude. `is_refuted`
does the same for 3 minutes after a disproof or a start. A disproof [reaches back to the first use](bug-audit-contradicts-shorter-route.md).

**Still open:** Two honest servers whose queues drain while their residence times grow send the same timestamps, and there
the earlier answers are wrong. Leaving the disproved path out of the count fixed the symptom, but passed those answers.
Correct a disproved declaration soon: it then no longer counts.

**Test:** The expected failure is `DisproofScopeTest.TwoLiarsAfterAnOldDisproofKeepEarlierAnswers`.
`TwoDrainedQueuesAfterAnOldDisproofContradictEarlierAnswers` has the wrong answers.
