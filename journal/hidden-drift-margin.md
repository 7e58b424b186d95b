# A margin for unresolved ramps

## Problem

With `route_floors = true`, [a step can offset drift that a queue hides](bug-step-offsets-fast-drift.md). A model reviewer of 0.6.0 found that most wrong answers had a bound of 857 to 984 us.
The host served the larger of 850 us and the computed distance, so the safety margin fell to zero when the evidence was weakest. The others had a bound just under 50 us.

## Choice

**While a ramp toward an end is unresolved, the computed end includes 20 s of it.** The slope is the vote on the paths' `ramp_slope_ppm`, which is zero once the delays are steady.
The margin is at most 15% of the distance for an answer, and 200% for a 50 us bound.

The options ran on the 142 wrong traces of 27,000 from `benchmarks/hidden_drift` (seeds 700000 to 708999 and 710000 to 727999), which had 1,983 wrong answers, by up to 154 us.

| Margin | Still wrong | Declared 50 us bounds of `storm-short`, `reroute` (%) | Answers of `tuned-site-`, `idle-wakeups-`, `default-site-`, `tcp-sawtooth-reroute-step` (%) |
| --- | --- | --- | --- |
| None | 142 | 95.6, 99.6 | 98.7, 79.2, 78.8, 83.8 |
| Always 15% and 100% | Not run; 25% and 200% left none | 75.2, 62.9 | 94.7, 72.2, 65.7, 76.3 |
| 50 s and 20 s of the ramp, up to 15% and 100% | 3, by up to 20 us | 94.0, 99.2 | 95.8, 78.6, 67.4, 81.4 |
| **20 s of the ramp, up to 15% and 200%** | 2, by up to 8 us | 94.0, 99.2 | 96.4, 81.0, 77.0, 80.4 |
| The same, with a slope of at least 0.5 ppm | 2, by up to 8 us | 81.4, 88.0 | 96.1, 79.8, 74.7, 80.1 |
| The same, with at least 1 ppm | 1, by 4 us | 75.3, 64.2 | 98.6, 78.1, 75.8, 80.1 |

The costs are from 10 or 12 hosts and `--seed 77`, so differences of 2 points in the last column are noise. `storm-realistic` goes from 100% to 99.9% of answers. Crashes every 10 s in a detour now leave 78% of the answers, and left over 80%.

## Result

On 3,000 new traces from seed 900000, 0.6.0 has 262 wrong answers in 16 traces, by up to 99 us. Now none is wrong.

## What remains

In about 1 of 13,000 directed traces the paths show no ramp, and a few answers miss by up to 8 us. That is 99.7% coverage in such a trace. [Later seeds](accuracy-after-fixes.md#hidden-drift) gave 3 of 9,000, and 99.6%.
Only a margin that also applies to steady paths removes them, and that costs a fifth to a third of the declared 50 us bounds.
`test_hidden_drift_without_a_ramp_moves_a_carried_end_by_10_us_for_5_s` in `tests/system/test_search_bound.py` has one, and `test_step_during_hidden_drift_moves_no_carried_end` the three that are fixed.
