# The audit took a queue that drained at once for a shorter route

**Found by:** a model, from the limits that the documents of 0.4.0 recorded.

**Symptom:** A standing queue hid false declarations, and then drained in one step. The audit contradicted only the
seconds after the step, and passed the earlier answers, which were 40 us wrong in the test.

**Cause:** The host saw a step to a round trip below the declared one, and dated the disproof from it. But with
145 us declared each way, these two worlds have the same timestamps:

| | Delays before | Delays after | True time | Earlier answers |
| --- | --- | --- | --- | --- |
| 1 | 100 us and 200 us | 50 us and 150 us | 50 us after the host's | Wrong |
| 2 | 150 us each | 100 us each | The host's | Right |

**Fix:** A disproof [contradicts the whole use of the declaration](bug-audit-passes-unreviewed-drain.md), which also gives the cost.

**Test:** `LateEvidenceTest.QueueThatDrainsAtOnceContradictsTheDeclarationsThatItHid` and
`QueuesThatDrainEquallyInBothDirectionsContradictAFalseSplit`.
