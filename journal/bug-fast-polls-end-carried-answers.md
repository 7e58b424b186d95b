# Fast polls end the carried answers on a busy network (open)

- **Found by** a model tester of 0.6.0: with `route_floors = true` and eight polls a second, `storm-realistic` answered 85% of the time, against 99.8% by default.
- **Cause.** The step detector counts exchanges, and assumes that their waits are independent. At 125 ms, one queue lasts for enough of them to look like a step. Each step widens a carried end until the next proof.
- **A fix that was undone** (0620f7a9). With `route_floors = true`, the detector got the lowest delay of each 0.9 s. That made scenario 17 of the short swarm break promise 2 for a second,
  and had the costs below at default polls too. Applying it only to a configured `poll_interval` under a second is untried.
- **Test.** `QueuesThatLastForManyFastPollsAreNoSteps` is the expected failure.

| Answers in the storm's detour (%), hosts 2100, 2700, 3500 and 3900 | |
| --- | --- |
| Before | 98, 66, 72, 13 |
| A spacing of 0.45 s | 100, 100, 85, 96 |
| **A spacing of 0.9 s** | 100, 100, 100, 99 |
| That spacing only for 10 minutes after two steps within 3 s | Not run, 94, 29, 84 |

**Its cost.** A real step was detected up to 3 s later. With default polls, 12 hosts and the seed 7312, the declared 50 us bounds of `route-flaps` fall from 97.2 to 94.7%, and those of `standing-queue` from 39.4 to 33.5%.
The answers of `tuned-site-`, `tcp-sawtooth-`, `idle-wakeups-` and `default-site-reroute-step` go from 94.5, 84.2, 76.9 and 76.2% to 99.7, 91.1, 79.7 and 72.2%. The same one of 3,000 traces of `benchmarks/hidden_drift` is wrong with and without it.

**What remains.** At that rate those hosts also lose most answers in the storm's 20 minutes of lockstep polls, in which 4,000 hosts share each window of 20 ms. That was not examined.
