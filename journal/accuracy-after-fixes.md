# Accuracy after the fixes that follow 0.6.0

Earlier fixes of the estimator had cost accuracy unnoticed, so these were measured twice. *Before* is a98fe238, which has the fixes for liars, settings and hidden drift.
*After* adds those for [waiting replies](bug-waiting-replies-hide-steps.md), [the window](bug-liars-move-window.md), [the quiet bound](bug-quiet-bound-follows-visible-ramps.md) and [fast polls](bug-fast-polls-end-carried-answers.md).
The last of those was [then undone](bug-fast-polls-end-carried-answers.md), which changes only `route_floors = true`; [Accuracy](../docs/accuracy.md) has those storms again. So was [a change of the first compaction](bug-liars-widen-short-run.md). It is c0d8298d, so it also has the first version of the [pacing of updates](bug-recent-timestamp-too-old.md). These last fixes were not measured one by one, except as their own entries say.

## The storms

`simulate --hosts 60 --seed 6100`. Cells are 0.6.0's published figure, before, and after, in percent. Every interval held true time.

| Scenario | `route_floors` | Within 50 us | Declared: bound within 50 us |
| --- | --- | --- | --- |
| `storm` | `false` | 81.62, 81.62, 81.62 | 81.29, 81.29, 81.29 |
| | `"quiet_direction"` | 99.99, 99.99, 99.99 | 81.29, 81.29, 81.29 |
| | `true` | 99.99, 99.99, 99.99 | 99.45, 98.97, 99.04 |
| `storm-realistic` | `false` | 81.6, 81.60, 81.61 | 58.28, 58.10, 57.77 |
| | `"quiet_direction"` | 99.99, 99.99, 99.99 | 58.35, 58.10, 57.66 |
| | `true` | 99.91, 99.46, 99.92 | 58.43, 58.15, 57.79 |

## Random scenarios

`swarm --hosts 2`, with and without `--declare 0.94`. The second run was stopped for lack of time.

| | Seeds | Scenarios (declared) | Million probes | Wrong answers | `liars` | `recovery` | `calibration` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 77001, 77002 | 20,000 (10,000) | 114 | None | 83 | 4 | 4 |
| After | 79001, 79002 | 13,000 (6,000) | 76 | None | 23 | 1 | 0 |

The second run's `recovery` rule is the stricter one, which compares the served times. The `liars` failures were [attributed to mechanisms](bug-liars-widen-bound-briefly.md#a-later-attempt) for half of the first run, and not traced one by one.

Against 45846d31, on random three-hour scenarios with two liars, detours, queues and crashes:

| | Scenarios | Within 50 us (%) | Declared: bound within 50 us (%) | Worse by 5 points |
| --- | --- | --- | --- | --- |
| Before | 120 of each | 93.27 to 93.29 | 75.84 to 75.49 | None |
| After | 30 of each | 93.72 to 93.54 | 72.12 to 71.46 | One |

In that one, both near servers lie by 57 us. Over three seeds it has 92 to 99% within 50 us, and 85 to 100% in 0.6.0.

## Hidden drift

`benchmarks/hidden_drift/run.sh 3000 SEED`, for 770000, 780000 and 790000. Before, 0, 1 and 2 traces have a wrong answer. The last two sets were also run with the later fixes, with the same counts and largest misses.
The largest is 5.2 us, and the worst trace has a coverage of 99.6%, so the target of 99.9% in every trace is missed. [The margin's entry](hidden-drift-margin.md#what-remains) has the cost of reaching it.
