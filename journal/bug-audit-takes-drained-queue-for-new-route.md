# The audit takes a queue that drains at once for a shorter route

**Found by:** a model, from the limits that the documents of 0.4.0 recorded.

**Symptom:** A standing queue hides false declarations, and then drains in one step. The audit contradicts only the
seconds after the step, and passes the earlier answers, which were 40 us wrong in the test.

**Cause:** The host sees a step to a round trip below the declared one, and dates the disproof from it.

**Fix:** The host dates a shorter round trip only if the earlier answers were right under both explanations. It takes the
midpoint of the first exchanges on the short route, with the declared difference between the directions. If the path's earlier limits exclude
that time, a queue may have shifted them, so the disproof has no date and the audit contradicts the whole use.

**Cost:** A new route that shortens mainly one direction, on more paths than may lie, now contradicts all earlier answers
on those declarations. A disproof that an earlier release dated keeps its date.

**Still open:** Queues that drain equally in both directions, on a path whose declared difference is false too. With
145 us declared each way, these two worlds have the same timestamps:

| | Delays before | Delays after | True time | Earlier answers |
| --- | --- | --- | --- | --- |
| 1 | 100 us and 200 us | 50 us and 150 us | 50 us after the host's | Wrong |
| 2 | 150 us each | 100 us each | The host's | Right |

The step says nothing about the split, so this is the [false declaration that no host sees](bug-small-false-declaration.md).
The second world is any shortened route, whose earlier answers `RouteThatGetsShorterKeepsTheEarlierAnswers` protects.

**Test:** `LateEvidenceTest.QueueThatDrainsAtOnceContradictsTheDeclarationsThatItHid`. The expected failure is
`QueuesThatDrainEquallyInBothDirectionsContradictAFalseSplit`.
