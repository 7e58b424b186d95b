# `restamp` converted counter values that a backward jump had repeated

**Found by:** the tester who reviewed the fixes of the daemon.

**Symptom:** The counter jumped back by 5 s at the end of an 8 s pause of the daemon. Five of eight values from before the
jump were restamped as `synchronized`, 5 s late. Without a pause, the last value before the jump was.

**Cause:** `Restamper` saw a repetition only where two recorded runs overlapped. The counter also runs unrecorded: from the
daemon's last reading to the jump, from the jump to its next reading, and after the end of the history.

**Fix:** `CounterJumpIndex` compares the counter with `CLOCK_MONOTONIC` between consecutive clock samples. If the counter lost
more than a slew explains, or the daemon raised `counter_discontinuity`, every value from the lowest possible one after the jump
to the highest possible one before it is `unknown`. No format changes, so this also covers histories from version 2 on.

**Cost:** Up to 1.3 sample intervals on each side of a jump, and 0.3 s after a suspension that stops the counter. After a restart of
the counter, the values that it will pass again are `unknown` at once, even if the boot ends first.
A later fix covers [system times just after a jump](bug-restamp-system-time-after-counter-jump.md).

**Open** for a jump without an alarm, as while no daemon runs, that is below 19% of the interval between the samples. A slew
looks the same, and refusing after every downtime would cost the downtime and 30% more. The samples would need
`CLOCK_MONOTONIC_RAW`. See also [the order of served time](bug-counter-jump-lowers-served-time.md).

**Test:** `BatchRestamperTest.ValuesThatTheCounterMayHaveReachedBeforeAJumpAreUnknown`,
`ValuesThatTheCounterMayPassUnrecordedAfterAJumpAreUnknown`, `AlarmRevealsAJumpThatASlewCouldExplain`, and the expected failure
`SmallJumpWithinADowntimeMakesTheRepeatedValuesUnknown`.
