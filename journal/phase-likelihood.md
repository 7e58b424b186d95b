# The local clock weighs every correction

## Problem

With the faults of `storm-short` on the network of `storm-realistic`, the worst of 4,000 hosts was within 50 us for 52% of the time. The restart before it was irrelevant.
On that host and on the three next worst that were traced, the rate changed by 1 to 2 ppm, and the local clock kept its old rate for over 100 s while it claimed a phase error of 3 us.

Each path offered three residuals, weighted by their distance from the prediction. With 4 us of noise and lasting queues, one of the 18 is always near the prediction by chance.
The clock took it as a precise measurement and rejected the rest as queues. The step detector then moved the levels to the drifted delays. The offset window hid most of that until a detour
removed the round trips, and the error stayed until its end.

## Design

**Invariant: a delay above its level is no measurement, so the clock's variance grows until some delays agree on a correction.**

`compute_phase_likelihood` evaluates all paths on a grid of corrections. A direction has a peak at its level, a tail of density 1/x above it, and a far lower one below it.
Each model of the filter takes the mean and the variance of its posterior, and its probability from the integral. This is assumed-density filtering. It replaces the three residuals, their weights and the limit on a path's weight.

Three parts were needed to keep what the old clock did well:

- **Opposite moves of a path's levels are undone** while another path keeps both. Without that, the likelihood followed two near liars on a third of the hosts of `lrd-queues-reroute-slow`, because false steps absorbed the honest paths' disagreement.
- **Equal queues gain weight while they last.** A constant weight that passes `KeepsTimeThroughEqualQueuesThatGrowDuringADetour` tripled the misses.
- **A round trip below its level adds to the noise.** Otherwise the best correction lay between the two directions.

`age_error_factor`, `max_spread_ratio` and `residual_scale` fell by about a quarter. Without that, the random scenarios were worse than before.

## Method

The calls of the point estimator were recorded in the simulator and replayed, at 2 to 5 ms a host: 11,000 hosts of that scenario, the realistic scenarios, 240 random three-hour scenarios, 1,100 swarm scenarios and six recordings.
Polls and bounds are thus the same in each variant.

| Probes over 50 us off (%); worst host within 50 us (%) | Before | After |
| --- | --- | --- |
| That scenario, 8,000 replayed hosts | 0.059; 85 | 0.010; 93, before the last change of constants |
| 70 realistic hosts | 0.17; 95 | 0.11; 98 |
| Recordings | 3.1; 79 | 2.5; 82 |


In the full simulator, with `--declare 0.94 --route-floors` and five new seeds (62001 to 62005), the worst of 4,000 hosts is within 50 us for 91.2, 93.4, 91.3, 93.0 and 91.2% of the time.
Of 56 random scenarios, none lost or gained 5 points, and 1,000 swarm scenarios passed.

## Tried and not kept

| Change | Result |
| --- | --- |
| 21 changes of the old clock's constants | At best, misses fell from 0.060% to 0.034%. The first likelihood gave 0.007%. |
| Each path counts in full, not half | 0.24% against 0.03 to 0.07%: paths share their queues |
| A learned share of unqueued blocks for each direction | 0.068% against 0.044% |
| A minimum size for a step of a level | No consistent gain |
| Frozen levels for an outvoted path | Misses in the realistic scenarios rose from 0.08% to 0.19% or more |
| Undoing opposite moves on all paths at once | Failed the tests of small steps between the directions |
| Tuning all constants for the mean error | A lower mean, but three times the misses and a worst host of 68% |

**Cost.** With two near liars that drift by 0.5 ppm or more, one silent server and three that advertise 60 us or more, the largest error rose from 11 us to between 20 and 50 us.
`CarriedTargetTest.AlternatingRampsAddUp` passes with less than 100 us to spare, as it did before: both clocks follow most falls of one direction.

## Other fixes

- **A faked shorter route** was kept for a day if another path was twice as precise, as a likely multipath member. The fake itself had raised that path's error. Without the exception, none of 63 hosts of
  `near-servers-disagree.toml` (21 seeds) differs by 10 us from the run without faults, against 5, and the other sets do not change.
- **After an outage,** a drift is at most the change of the rate times the gap, plus their errors. If a symmetric detour would need more, the old clock's extrapolation stands. The error of a 100/700 us detour after 140 s fell from 300 us to under 50 us.
- **After an overload,** the limit on requests is rounded down to a power of two. A host that halved 6 or 7 to 3 kept a server of 6 requests a second at just over half its capacity, and `SettlesBelowACapacityOfSixRequestsASecond` had passed only if one of its runs ended lower.

## Ablation

Each mechanism was switched off by itself, before the deletions and the last change of constants. The figures are the percentage of probes over 50 us off, on 300 hard hosts of the scenario above (chosen as the worst of several variants),
70 realistic hosts, 55 random scenarios (16 of them hard), 270 swarm scenarios, and 72 replays of recordings. Changes of up to about 0.04, 0.04, 0.2, 0.1 and 0.3 are noise. The last column says whether a unit test fails.

| Turned off | Hard | Realistic | Random | Swarm | Recorded | Test |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 0.09 | 0.11 | 1.19 | 9.59 | 3.08 |  |
| Accepted offsets follow the clock | 0.12 | 0.18 | 1.02 | 9.70 | 4.17 | Yes |
| Discard imprecise history | 0.09 | 0.11 | 1.17 | 9.55 | 3.12 | Yes |
| Rival keeps history | 0.10 | 0.11 | 0.89 | 9.55 | 3.09 | Yes |
| Fall tolerance | 0.08 | 0.11 | 1.17 | 9.64 | 3.30 | Yes |
| Rival blending | 0.10 | 0.14 | 1.20 | 9.67 | 3.21 | Yes |
| Ended shortcuts | 0.09 | 0.10 | 0.98 | 9.44 | 3.08 | Yes |
| Clock following queue | 0.09 | 0.11 | 1.19 | 9.72 | 3.08 | Yes |
| Slope correction | 0.09 | 0.11 | 1.19 | 9.59 | 3.08 |  |
| Excluded histories | 0.09 | 0.09 | 1.03 | 9.55 | 3.08 |  |
| Impossible levels | 0.12 | 0.10 | 1.14 | 9.66 | 3.29 | Yes |
| Quorum correction | 0.14 | 0.11 | 1.41 | 9.33 | 3.22 |  |
| Outvoting | 0.12 | 0.19 | 1.07 | 9.71 | 2.96 | Yes |
| Pending rise | 0.10 | 0.07 | 1.08 | 9.63 | 3.09 | Yes |
| Short blocks | 0.10 | 0.06 | 1.10 | 9.85 | 4.20 | Yes |
| Hidden queues | 0.09 | 0.15 | 1.19 | 9.84 | 3.26 | Yes |
| Inconsistency | 0.09 | 0.11 | 1.19 | 9.57 | 3.53 | Yes |
| Fall in error | 0.10 | 0.11 | 1.10 | 9.78 | 3.17 |  |
| Declared asymmetry | 0.09 | 0.11 | 1.19 | 9.59 | 3.08 | Yes |
| Long acquisition | 0.09 | 0.11 | 1.19 | 9.65 | 9.65 | Yes |
| Confirm slope | 0.09 | 0.11 | 1.19 | 9.59 | 3.08 | Yes |
| Slow server error | 0.08 | 0.07 | 1.13 | 9.52 | 3.08 |  |
| Noise cap | 0.09 | 0.83 | 1.46 | 9.72 | 3.14 | Yes |
| Level fall | 0.31 | 2.24 | 1.53 | 9.98 | 4.60 | Yes |
| Slow rise | 0.10 | 0.15 | 1.37 | 9.74 | 3.08 | Yes |
| Silent distrust | 0.09 | 0.11 | 1.19 | 9.64 | 3.08 |  |
| Settled spread | 0.12 | 0.11 | 1.05 | 9.46 | 3.15 | Yes |
| Rate outside bound | 0.09 | 0.11 | 1.19 | 9.58 | 3.08 |  |
| Undo | 0.10 | 1.00 | 1.20 | 9.61 | 3.21 |  |
| Symmetry | 0.08 | 0.07 | 1.19 | 9.66 | 3.07 | Yes |
| Midpoint | 0.09 | 0.07 | 1.11 | 9.59 | 3.07 | Yes |
| Honest noise | 0.11 | 0.05 | 0.91 | 9.71 | 2.52 |  |
| Unweighted likelihood | 0.09 | 0.11 | 1.19 | 9.64 | 3.08 | Yes |
| Jitter split latest | 0.24 | 0.20 | 1.59 | 9.55 | 2.40 |  |
| Jitter split window | 0.08 | 0.28 | 1.05 | 9.64 | 2.84 | Yes |
| Unconfirmed floor | 0.08 | 0.14 | 1.27 | 9.50 | 3.49 | Yes |
| History fill | 0.09 | 0.11 | 1.19 | 9.56 | 4.03 |  |
| Accepted offsets | 0.08 | 0.22 | 1.23 | 9.74 | 3.60 | Yes |
| Outvoted distrust | 0.09 | 0.11 | 1.15 | 9.67 | 3.00 | Yes |
| Outvoted return | 0.09 | 0.11 | 1.14 | 9.68 | 3.08 | Yes |
| Step restarts level | 0.17 | 0.10 | 1.95 | 10.62 | 2.21 | Yes |
| Level averaging | 0.14 | 0.08 | 1.58 | 9.88 | 3.40 |  |
| Successive shortcuts | 0.09 | 0.11 | 1.14 | 9.61 | 3.08 |  |
| Edge spread | 0.10 | 0.07 | 1.03 | 9.63 | 3.30 |  |
| Creeping | 0.09 | 0.11 | 1.21 | 9.58 | 3.08 | Yes |
| Outvote needs quorum | 0.09 | 0.11 | 1.10 | 9.70 | 3.08 | Yes |

Deleted, because they gained nothing and no test needs them: the spread added to a level's edge, and the floor on a path's noise ("honest noise").

Deleting the slow rise of a server's advertised error was a mistake that this set did not show. A comparison with 0.5.0 on 150 other random scenarios found one that fell from 100% to 93% within 50 us:
with a sawtooth of root dispersion, the distant servers' errors no longer refuted two near liars that were 63 us off. The rise is back. `tests/simulate/near_liar_test.cpp` has 65 to 76% without it, and 95 to 100% with it, over four seeds.
Its former time constant of 900 s fails `imprecise-history-after-holdover.toml` with the new clock (13.6 us after 353 s). 60, 120, 240 and 450 s each pass both, and 120 s is in use.

Kept without a gain in the table: the slope correction lowers the realistic rate error from 50 to 45 ppb. Excluded histories lower the misses of all 1,190 hard hosts from 0.118% to 0.098%.
The check of the rate against the bound, the distrust of silent servers, successive shortcuts and discarding an imprecise history guard against faults that these sets rarely have.

## Independent test

The model tester compared 0.5.0 and this clock on 100 scripted runs of each case. The figures are the median and the 90th percentile of each run's largest error, in us.

| Case | 0.5.0 | This clock | With the fix below |
| --- | --- | --- | --- |
| Two near liars drift by 0.3 to 6 ppm after 5 to 15 minutes; four servers advertise 40 to 500 us | 10, 15 | 22, 48 | 10, 12 |
| The same with one of the four silent | 10, 18 | 24, 51 | 10, 12 |
| Root dispersions grow by 15 ppm for 64 s at a time, during thermal changes | 4, 7 | 6, 11 | 6, 11 |
| All servers advertise 300 us, during thermal changes and a one-way detour | 543, 601 | 122, 205 | 122, 205 |
| 5 s after all servers return from honest errors of up to 300 us | 29, 95 | 22, 73 | 22, 73 |
| The same after 15 s | 3, 14 | 1, 7 | 1, 7 |

**The cost above came from the offset vote, not from the clock.** The clock stayed within 5 us in a traced run. In its first 900 s a path counted as a near rival within a multiple of the honest
servers' error, advertised errors included, so a liar that was 180 us off still moved its accepted offset. The old clock had hidden that behind a far larger drift variance. Rivals are now judged by the
errors of the paths alone. Ten changes of the likelihood's weights left the 90th percentile at 47 us or more. With a silent server, the worst of 100 runs is still 133 us off, against 32 us.

**Not kept:** subtracting the error that f + 1 servers advertise from every server's error in the likelihood. It lowers the third and fourth rows to 3, 4 and 3, 6, and raises the fifth to 43, 103.
The scripted servers of the fourth row are exact, so it needs a test with servers that really wander.

**Open costs,** on 20 seeds of 6 hosts with a step of 15 degrees. None of nine single changes of a constant removed both.

| Case | 0.5.0 | Now |
| --- | --- | --- |
| The network of `storm-realistic` at 4 s polls, with two near liars: within 50 us; p99 | 99.6%; 37 us | 98.9%; 50 us |
| The recording `detour-with-reverse-tcp.csv`: within 50 us; p99 of the answers | 44.2%; 28 us | 44.2%; 54 us |

`residual_scale = 2.2` gives 99.4% in the first case, and `max_spread_ratio = 4.6` gives 43 us in the second but 98.7% in the first. Both were lowered for the worst host, so they stay.

On 100 random scenarios for each value of `route_floors`, none lost or gained 5 points against 0.5.0, and the request rates were equal.
