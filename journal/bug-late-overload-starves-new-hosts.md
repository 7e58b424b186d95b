# An overload that began late starved the hosts that join

**Found by** a model tester of [the fix for forward jitter](bug-forward-jitter-keeps-low-rate.md), before its release.

**How it showed.** In `overload-2000-1ms` with `--declare 0.94`, most hosts were off at first. Each cell is the share of bounds within 50 us / the worst host's share of answers within 50 us.

| Hosts that join | Scored minutes | No utilization control | Without that fix | With it |
| --- | --- | --- | --- | --- |
| 1,500 in minute 15, seed 7919 | 30 to 45 | 21.6 / 84.6 | 92.8 / 100 | 29.0 / 80.7 |
| 1,200 in minute 15, seed 7919 | 30 to 45 | Not run | 94.5 / 100 | 68.5 / 94.6 |
| 1,400 in minute 6, seed 1 | 12 to 14 | 47.9 / 100 | 94.9 / 100 | 24.6 / 25.8 |

The first case did not recover: minutes 120 to 135 had 30.0 / 83.8.

**Cause.** The earlier hosts have 256 regular replies, so their halvings start no control. The others control the load and end the overload, so no later halving starts it either.
By reading, the earlier hosts then return to their full rate, which alone is the target load, and the others shed theirs down to their minimum.

**Fix.** An earlier host sees the same in an overload as behind forward jitter: some waits, one long queue, and some waits again. So it now starts the control in both, but keeps a quarter of its regular rate.
The first two cases have 92.0 / 100 and 94.7 / 100. The twelve variants with forward jitter keep 98.8 to 100% of their bounds within 50 us. With half of the rate, the test had 87% instead of 93%.

**Cost.** The minimum is too high for a much larger growth. A model tester's fleets that grew to 5, 8 and 16 times the capacity had 35, 10 and 0.4% of their bounds within 50 us, against 22, 5 and 0% without utilization control.
At 8 times, the worst host answered 82% of the time instead of 91%.

**Test.** `LoadSheddingTest.FleetThatGrowsIntoAnOverloadKeepsNarrowBounds`, which had 66% of the bounds. `FleetThatGrowsToFiveTimesTheCapacityKeepsNarrowBounds` is the expected failure of the cost.
