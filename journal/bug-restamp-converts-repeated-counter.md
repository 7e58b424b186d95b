# `restamp` converted counter values that a backward jump had repeated

**Status:** Closed: a step forward across a downtime counts as a possible backward jump; see [the redesign](audit-evidence.md). The rest describes 0.5.0.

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

**Second fix:** A jump while no daemon ran raised no alarm, and looked like a slew if it was below 19% of the downtime. The next daemon
now [finds it in the runtime file `counter`](bug-counter-jump-lowers-served-time.md), and raises the alarm.

**Open** for a jump that no daemon detects: one below 2% of the downtime, or below 19% if that file is missing. Refusing after every
downtime would cost the downtime and 30% more.

**Test:** `BatchRestamperTest.ValuesThatTheCounterMayHaveReachedBeforeAJumpAreUnknown`,
`ValuesThatTheCounterMayPassUnrecordedAfterAJumpAreUnknown`, `AlarmRevealsAJumpThatASlewCouldExplain`, and the expected failure
`SmallJumpWithinADowntimeMakesTheRepeatedValuesUnknown`. On the real daemon: `tests/system/test_counter_jump.py`.
