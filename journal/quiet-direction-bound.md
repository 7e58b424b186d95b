# The quiet-direction bound

**Problem.** The fixes of the carried interval's wrong answers cost its answers on busy networks: 84 to 97% on four of the five realistic detours, and 39 to 93% on four recordings. Its 1,100 lines
of tuned rules have no argument that one can check.

**Decision.** A second bound, `route_floors = "quiet_direction"`, with [one assumption](../docs/reference/detours.md#the-assumption) from which its rules follow. `true` keeps the carried interval, because the
new bound is wrong on traces where that one is right: a smooth ramp in the only quiet direction, and honest servers that repeatedly drift and step back. The default stays proved.

**Invariant.** A path that meets the assumption has limits that hold true time and its rate. A limit is its proof plus the largest sum of apparent changes over all choices of quiet directions.
The assumption says that one choice has a real sum within the margin, so the largest apparent sum plus the margin is at least the drift. Differences of the same sums limit the rate, which covers the steps without a quiet direction.
`tests/bound/quiet_bound_test.cpp` checks it on random worlds.

## Options tried

Cells are the answered share (%) of `realistic/default-site-reroute-step` and `tuned-site-reroute-step`, 24 hosts, seed 1. Those chose the design; the results below have other seeds.

| A run of four blocks covers | A path's proof | Largest lag | Default site | Tuned site |
| --- | --- | --- | --- | --- |
| Its last step, as in the prototype | The wider of the voted one and its own | 100 us | 69.7 | 95.6 |
| All three steps | The same | 100 us | 84.0 | 98.7 |
| Earlier steps only if no direction was quiet | The same | 100 us | 96.4 | 99.96 |
| All three steps | Voted | 100 us | 88.0 | 99.5 |
| Earlier steps only if no direction was quiet | Voted | 100 us | 98.3 | 100 |
| The same | Voted | 150 us | 99.1 | |
| The same, with a residual of 36 us for 50 | Voted | 150 us | 98.3 | |
| **All three steps** | **Voted** | **150 us** | **99.4** | |

- The prototype assumed a holdover of 2 ppm, which no assumption about paths gives. The sound figure is 8 ppm, so a step could no longer cost four blocks of holdover. With all three steps covered, it costs at most one. That rule is also the shortest to state.
- The server's own proof matters only after a correction. Each limit stores the difference, and widens by it then.
- The state is relative to the counter, not to the local clock, which the queues can move and which restarts after a gap.
- The fit is over block indexes. One over times would take a step of 500 us during a crash for a slope.
- Saving the open block raised the answers under a crash every 6 s from 54 to 99.9%.
- Switching from the proved end at 950 us, where the served time starts to leave the estimate, took `lrd-queues-reroute-slow` from 98.2 to 99.9% within 50 us, together with that hour's changes of the estimate.
- An end is served at 850 us and its rate at 13 ppm, although the assumption permits less. The wider rate removed the only wrong seed of 500 in the first search family.
- **A wrong guess:** that the estimated rate only has to be roughly right. After a start inside a sawtooth, it was 31 ppm off, and made one of two quiet directions look noisy. That gave a wrong rate bound inside the assumption
  (host 14 of `sawtooth-opposite-deep-queue`). No direction is now quiet until the rate limits are within 25 ppm, and the rate used is clamped into them. This narrows the gap between the host's view and ground truth, but does not close it.
- Not built: refusing steep lines, which would make the classification depend on the estimate even more; and an allowance for a shrinking root distance, which the handover between directions bypasses.

## Both designs on the same traffic

Answered shares (%), `true` first.

| Traffic | `true` | `"quiet_direction"` |
| --- | --- | --- |
| `realistic/`, 60 hosts, seed 5212: `default-site-reroute-step` | 84.8 | 98.05 |
| `idle-wakeups-reroute-step` | 84.0 | 100 |
| `lrd-queues-reroute-slow` | 99.98 | 100 |
| `tcp-sawtooth-reroute-step` | 90.9 | 98.8 |
| `tuned-site-reroute-step` | 97.1 | 100 |
| Recordings of a detour with reverse TCP; of uploads at 64 and 8 Hz; of a 2 ms queue | 39; 82, 93; 50 | 100 each |
| Flaps; a crash after a step; a crash every 10 s (`test_carried_availability.py`) | 62; 47; 87 | 99.9; 99.0; 99.9 |

| Wrong answers | `true` | `"quiet_direction"` |
| --- | --- | --- |
| Search, 1,000 traces each from seed 52000: first family, fabric, metro, excess lie | 0, 0, 0, 0 | 0, 2, 0, 3 |
| Steps, ramps, correlated queues, ended lies and controls, 1,000 traces each | 0 | 0 |
| 4,000 swarm scenarios, seeds 5201 and 5202 | 0 | 3 |
| 52 saved traces of the search | 0 | 13 |
| Saved scenarios of the swarm | 0 | 4 |

A classifier of the ground truth, by the bound's author, put these outside the assumption. Two needed a reboot removed from the scenario first, and one swarm scenario no longer failed when it was classified.

## An independent check

A second classifier (`scripts/search_bound/quiet_assumption.py`) was written from the manual alone. It replaced the tests' lists of exempt traces. Directed traces then kept one direction inside the margin and ramped the other, with
outages, crashes, liars, groups, polls of 0.25 to 64 s and margins of 10 to 300 us. Nine of 2,500 were wrong inside the assumption, all at margins below 300 us, by up to 3.9 ms. With the padding to 850 us removed,
so were 6 of 4,000 at the default margin. One host of `surviving-page-with-newer-rate` was too.

The argument had assumed that the host sees the same quiet directions as the ground truth. It does not: an outage multiplies the error of the estimated rate, and the oscillator's curvature alone exceeds a small threshold.
A steady direction then looks noisy, and the limits follow the ramp. Now each run is judged at every offset that the rate limits permit. A limit follows each *possibly* quiet direction, and also grows as in holdover
unless one is *certainly* quiet. The host's choices thus include those of the ground truth. Both samples then had no wrong answer inside.

| Variant | `default-site-reroute-step`, answered (%) | Result |
| --- | --- | --- |
| Before | 98.96 (24 hosts, seed 7311); 98.03 (120 hosts, seed 7312) | |
| No tolerance at the threshold | 94.2 (24 hosts) | A band of 3.2 us adds up the noise of busy directions. |
| **A tolerance of 3.3 us** | 97.96 (120 hosts) | The manual states it. |
| The same threshold for runs with a gap | | A restart of 20 s cost 8 s of answers. The assumption now doubles the threshold there, which makes the exact condition stricter and leaves the plain one sufficient. |
| No wait for the rate after a boot | 97.98 (120 hosts) | It answered through a detour 14 s after a start, but kept the wrong rate bound of `surviving-page-with-newer-rate`. |

- The 25 ppm had limited the half-width of the rate limits, but the estimate can lie at one end of them. It now limits the distance of each block's estimate from both ends.
- The cost falls on outages, long polls and small margins: the directed traces answer 27% instead of 39%.
- **What remains:** the lowest delay inside a block still depends on the estimated rate. Allowing for all 8 ppm there would leave no direction certainly quiet.
- A changed `quiet_margin` kept limits that the old threshold had selected. It now discards them.
- `curlew-bench live scenarios/demo.toml` answered 86.8%, because its daemons started without the warmup's clock page. They discarded the saved bound, and met the detour 14 s later, as after a boot. The bench now hands the page over.

| Traces with a wrong answer, after the change | `"quiet_direction"`: inside; outside | `true` |
| --- | --- | --- |
| First family, fabric, metro and excess lie, from seed 730000 | 0; 2, 7, 1 and 17 of 5,000 each | 0 of 1,000 each |
| Steps, ramps, correlated queues, ended lies and controls | 0; 0 of 5,000 each | 0 of 1,000 each |
| Swarm, seeds 7301 and 7302 (`--declare 0.94`), 2 hosts | 0; 3 of 12,000 | 0 of 4,000 |
| Swarm with `--relays` and with `--ptp`, seed 7303 | 0; 0 of 300 each | |

`tcp-sawtooth-reroute-step` answers 96.5% with 120 hosts and seed 7312, before and after the change, so it and `default-site-reroute-step` do not reliably reach 98%.
Four swarm scenarios of seed 7302 broke another check, and are not diagnosed. Scenarios 1172, 3368 and 4809 had up to 22 answers wider than with the liars silent; 3368 also does by default, and 1172 did on that build.
With `true`, scenario 713 was 14.6 us off at its check of recovery.

Two kinds of these wrong answers [were fixed later](bug-quiet-bound-follows-visible-ramps.md).

## A smaller margin

On `storm-realistic-hardware --declare 0.94`, margins of 5, 15 and 30 us all leave the 50 us bound at 80.2 to 80.3%, as with `true`. The proof takes 28 us, the server's error about 8 us, and the drift since the middle of the last block
12 to 40 us, so no margin fits. A row that served 50 us where it could gained 0.07 points and was deleted. The setting stays, because it is sound and narrows the bound: with 30 us, three hosts served a median of 113 us in the detour instead of 850 us,
and 24 hosts had no wrong answer.

## Bugs

It closes the lost answers of [retained hidden drift](bug-hidden-drift-ends-carried-answers.md) for hosts that select it. [Opposite ramps](bug-opposite-ramps-move-carried-end.md) and [a large change in a detour](bug-large-change-in-detour.md) remain for both designs.
