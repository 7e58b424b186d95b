# The shifts of tolerated liars overflowed the bound

**Found by:** the model tester of the core.

**Symptom:** At a poll interval of 4 s, two of six servers twice stepped from 55 years behind to 75 years ahead, with an impossible
exchange in between. The host raised `contradiction` and gave no answers for 10 to 25 s, beside four honest servers.

**Cause:** An impossible exchange discards the server's limits, so the step back was not observed, and the shifts in `ShiftHistory`
had no maximum sum. A young generation acquires from f + 1 votes, and stored a bound that these shifts had widened by centuries.
The difference of two such bounds overflowed in `BoundHistory::measure_drift`, which emptied the drift interval.

**Fix:** Two invariants. Every stored offset is within 140 years, which exceeds the span of NTP timestamps, so a step to 1970 and back
still cancels exactly. And no offset moves a limit outside the range of exchange timestamps, which contains true time. Every bound is
therefore within `kSupportedTimes`.

**Rejected:** Clamping the offsets to a day. A server that returns from 1970 with a small error would then vote without a margin for it.

**Cost:** None. The format is unchanged.

**Test:** `ToleratedLiarTest` runs random cycles of timestamps, root distances and leap bits from f of 3 to 6 servers, over poll intervals
from 0.25 to 16 s, loss, kills, reboots, declarations, a month end and both values of `route_floors`. Without the fix, 13 of its 100 seeds
fail. With it, 10,000 seeds pass under UBSan.

**Lost answers that the test permits:**

- The first minute after a reboot with loss, and any time after a restart at a 16 s interval. Silent servers cost those answers too.
  At 16 s, 13 of 600 seeds had such gaps beside liars, and 23 of 400 beside servers that reported being unsynchronized.
- It has no loss at a month end. Beside a false announcement, lost final denials end the answers, in 1 of 1,500 seeds. That is the
  recorded cost of [late-announcement-of-leap-second](bug-late-announcement-of-leap-second.md): the packets are those of a real leap second.
