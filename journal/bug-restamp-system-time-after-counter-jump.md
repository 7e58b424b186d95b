# `restamp` converts system times wrongly just after a backward counter jump

**Found by:** the tester who reviewed the last fixes of the daemon.

**Symptom:** The counter jumped back by 5 s. System times in a window of about 3 ms, 0.1 s after the jump, were restamped as
`synchronized`, 5 s early.

**Cause:** `SystemTimeRestamper` maps the time to a counter value, and looks that value up in every run of the boot. Before the new run's
first span, only the run from before the jump has the value. [`CounterJumpIndex`](bug-restamp-converts-repeated-counter.md) is not consulted.

**Open.** No fix was attempted. The lookup would have to use only the run of the clock samples around the time, or consult a
`CounterJumpIndex` for each boot and counter.

**Test:** The expected failure is `BatchRestamperTest.SystemTimeJustAfterACounterJumpGetsNoAnswerOfTheEarlierRun`.
