# The audit takes a queue that drains at once for a shorter route

**Found by:** a model, from the limits that the documents of 0.4.0 recorded.

**Symptom:** A standing queue hides false declarations, and then drains in one step. The audit contradicts only the
seconds after the step, and passes the earlier answers, which were 40 us wrong in the test.

**Cause:** The host sees a step to a round trip below the declared one, and dates the disproof from it.

**Fix:** None found. Take declared delays of 145 us. In one world the delays are 100 us and 200 us, and then 100 us
each. In the other they are 150 us each, true time is 50 us earlier, and a new route then has 150 us and 50 us. Every
timestamp is the same, and only in the first world were the earlier answers wrong. Contradicting the whole use at every
step was rejected: each shortened route would fail weeks of right answers, which
`RouteThatGetsShorterKeepsTheEarlierAnswers` forbids.

**Test:** The expected failure `LateEvidenceTest.QueueThatDrainsAtOnceContradictsTheDeclarationsThatItHid`.
