# The audit passes wrong answers if the servers step back across a change of counter

**Found by:** the tester who reviewed the last fixes of the daemon.

**Symptom:** All servers were 200 ms ahead, and were corrected while the daemon restarted with another `counter`. The earlier answers stayed
`proved`. So did [the recovered last answers and the holdover](bug-counter-change-drops-answers.md), which used to be a gap.

**Cause:** `ContradictionFinder` treats a change of counter like [a reboot](bug-audit-misses-step-during-reboot.md), where the downtime is
unknown and only a longer step shows. Within one boot, the `CLOCK_MONOTONIC` of the clock samples limits the downtime, but is not used.

**Open.** No fix was attempted. It would have to allow for slews of `CLOCK_MONOTONIC`, and for a restart in another time namespace.

**Test:** The expected failure is `IdentityChangeTest.StepBackAcrossAChangeOfCounterContradictsEarlierAnswers`.
