# The margin for slews was below the limit of the kernel

**Found by:** the developers, by reading (W-18).

**Symptom:** Opposite slews of over 13% between two samples gave a converted timestamp or an exchange an interval that
missed the event.

**Cause:** The margin of 15% covered the tick length (10%) or the phase-locked loop (12.5%), but they add up, to 22.6%
with the two frequency corrections.

**Fix:** The margin is 30% for a slow clock and 18.75% for a fast one, in the converter, `restamp`, the merge and the
daemon. The daemon also converts a declared slew to the longer nanosecond that it causes. The tests use a model, since
slewing a real clock affects the whole machine.

**Cost:** Without `max_slew_ppm`, a wake-up of 50 us adds 9.4 us of apparent delay instead of 5.8 us, and a conversion
50 us after its packet is 24.8 us wide instead of about 15 us. Nothing changes with a small declared limit.
`RemovesMostWakeUpLatencyWithoutADeclaredSlew` and `RecentEventIsNarrowAfterAnHourWithoutSamples` had limits of 5.9
and 17 us, which no correct margin meets (9.2 and 23.8 us); they now have 9.5 and 25 us.

**Test:** `SystemClockMapTest.HoldsAnEventBetweenTheKernelsFastestOppositeSlews` and
`TimestampConversionTest.HoldsTheEventBetweenTwoSlewsThatCancel`.
