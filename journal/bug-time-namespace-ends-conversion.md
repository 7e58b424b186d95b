# A change of time namespace ended the conversion of system times

**Found by:** the model tester of the clients.

**Symptom:** After the daemon restarted in a time namespace with an offset of a day, or a converter entered one,
system times were `unknown` for as long as the offset.

**Cause:** The jump of `CLOCK_MONOTONIC` was taken for the time between two samples around a step.

**Fix:** If the counter and the system clock agree and `CLOCK_MONOTONIC` does not, the counter gives that time. The
change still counts as a step.

**Cost:** None.

**Rejected:** Subtracting the namespace's offset from each sample. Histories of earlier releases include it, so an
upgrade would have shown the same jump.

**Test:** `SystemClockMapTest.AnotherTimeNamespaceCostsOnlyTheTimesAroundTheChange`.
