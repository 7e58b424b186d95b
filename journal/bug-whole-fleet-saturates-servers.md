# A whole overloaded fleet keeps its servers saturated

**Found by** a model tester of 0.6.0, who ran every host in place of a sample.

**How it showed.** All hosts of `overload-40000-50us` had 64% of their bounds within 50 us, and a sample of 40 had 86%. In `overload-2000-1ms` it was 22 against 47%, and the worst host answered 79% of the time.

**Cause.** A host shed polls only when a queue grew by milliseconds, which happens only at a load near 1. Once the hosts' halvings were no longer simultaneous, the load stayed at 0.9.

**Fix.** [Utilization control](utilization-control.md).

**Tests.** `LoadSheddingTest.WholeOverloadedFleetKeepsNarrowBoundsAsItsSampleDoes`, `SlowServersStayBelowSaturationForAnHour`, `HostsThatRestartOneByOneReturnToTheirShare` and `FullBuffersDrainAndLeaveEachHostItsShare`.
