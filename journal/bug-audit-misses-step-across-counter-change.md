# The audit passes wrong answers if the servers step back across a change of counter

**Status:** Closed for a fleet in which one host recorded the step, and a tested limit otherwise; see [the redesign](audit-evidence.md). The rest describes 0.5.0.

**Found by:** the tester who reviewed the last fixes of the daemon.

**Symptom:** All servers were 200 ms ahead, and were corrected while the daemon restarted with another `counter`. The earlier answers stayed
`proved`. So did [the recovered last answers and the holdover](bug-counter-change-drops-answers.md), which used to be a gap.

**Cause:** `ContradictionFinder` treated a change of counter like [a reboot](bug-audit-misses-step-during-reboot.md), where the downtime is
unknown and only a longer step shows.

**Fix:** `CounterChangeTracker` measures the time from the last segment on the old counter to the first on the new one, and the usual test for
steps applies. Each counter covers its own run. Between the runs, the smaller advance of `CLOCK_MONOTONIC` and the system clock counts, because
a time namespace moves the first and a step the second. If they differ, that is only a lower limit, and only a step back counts.
With a kept page, the old run includes the downtime, so only the daemon's start-up lies between the runs.

**Cost:** A slew of the system clock by over 1,000 ppm between the runs can count as a step of the servers. Allowing for the kernel's largest
slew would hide a step of a fifth of that interval.

**Later:** That missed a step which the system clock followed. [Its fix](bug-audit-misses-step-at-counter-change.md) trusts `CLOCK_MONOTONIC` alone.

**Test:** `IdentityChangeTest.StepBackAcrossAChangeOfCounterContradictsEarlierAnswers` and `tests/system/test_audit_identity_change.py`.
