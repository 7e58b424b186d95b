# `restamp` converted system times wrongly just after a backward counter jump

**Found by:** the tester who reviewed the last fixes of the daemon.

**Symptom:** The counter jumped back by 5 s. System times in a window of about 3 ms, 0.1 s after the jump, were restamped as
`synchronized`, 5 s early.

**Cause:** `SystemTimeRestamper` mapped the time to a counter value, and accepted an answer from any run of the boot. Before the new run's
first span, only the run from before the jump has the value.

**Fix:** The answer must come from the run that recorded the next clock sample. This also covers the merge of captures.

**Cost:** A hash table entry for each loaded sample. System times between a run's last sample and its end are `unknown`.

**Test:** `BatchRestamperTest.SystemTimeJustAfterACounterJumpGetsNoAnswerOfTheEarlierRun`.
