# Refined bounds

## Problem

An auditor sees the bound, never the error. On `realistic/tuned-site` with declared delays, under half of the served bounds are within 50 us, because a bound grows
at the rate limits from one rare fast exchange to the next. The next fast exchange also limits the instants before it, but only after they were served.

## Design

If true time is at most U1 at t1 and U2 at t2, it is at most their chord plus a(t - t1)(t2 - t)/2 in between, where a limits the rate's change.
`BoundRefiner` keeps, for each end, the lower envelope of those curves, with one vertex at most for each published segment. It is a streaming convex hull.

**Invariant: each limit lies between two proved ends, has the largest rate-change limit of the segments between them, and is right if those ends are.**
Each chord is valid alone, so a wrong choice of vertices can only cost width. `bound_refiner_test.cpp` checks it on random proofs that touch true time, as
liars within the fault model can make them, with the oscillator at a changing limit.

| Decision | Why |
| --- | --- |
| a comes from each segment's `curvature` | Every release wrote it, and it is per tick. A block's declarations are missing in version 1, and can be another daemon's. |
| A chord is at most 3 minutes long | It bounds the memory and the reach of a wrong proof. At 0.1 ppm/s such a chord adds 405 us, so no 50 or 100 us bound loses. |
| An alarm drops the last 3 minutes of proofs | The host notices a fault late, and the proofs since then would narrow right answers wrongly. |
| No chord spans a month's end | It covers unannounced leap seconds too, and costs a few seconds a month. |
| The served time stays, and the interval extends to it | The audit is about the timestamps that applications got, and the merge keeps its order. |
| Nothing is refined within 3 minutes of a contradicted time | Late evidence, such as another host's disproof, leaves no mark in this host's blocks. |
| A stamp is refined only if the history has exactly that answer | A stamp has no counter value. The match finds it, and excludes a wrong history and converted system times, whose instant is a range. |

## Detecting a withdrawn proof

A suspect declaration or a duplicate reply invalidates proofs without an alarm. The figures are `refined_within_target` on `realistic/tuned-site`, 30 hosts, seed 7301, where 45.6% is proved as served.

| Option | Share | Result |
| --- | --- | --- |
| Bridge everything | 91.4% | Unsound |
| Any widening by 1 us ends a chord | 85.2% | I expected a standing proof to only narrow. Each move of the bound's window replays compacted rounds, and one in six widens an end by over 1 us. Kept for histories before version 6. |
| A flag in the segment | 91.3% | Dropped: it needed the page's last free bit, and a segment that is replaced at its start is never recorded. |
| History version 6 records withdrawals; a widening by an eighth also ends a chord | 91.3% | Chosen. The widening test remains for shift margins and small counter jumps. |

At first a withdrawal only ended the chord, and the withdrawn proofs still narrowed the instants before it. With a real `Host`, declarations that became false by 20 us
and were removed a minute later gave refined intervals that missed true time where the served ones held it. A duplicate reply beside f liars can do the same inside the
fault model. A withdrawal or a change of the settings now drops 3 minutes of proofs, as an alarm does. That changed no share on `realistic/tuned-site` (24 hosts, seed 9911)
or `storm-realistic` (24 hosts, seed 9921; 12 hosts with `--route-floors`, seed 9922).

## The merge's time

Each input loaded its own 5 minutes of history at a time, at 0.35 ms a load. The inputs of a host now share the loads, within the captures' budget of 4 days.
These are CPU seconds with a history of 20 days, of which 0.4 s is the search for late evidence.

| Input | `--as-served` | Own loads | Shared loads |
| --- | --- | --- | --- |
| 100 files of one host, 100,000 events in a day | 0.16 | 10.4 | 0.9 |
| One file of 5,000 shuffled events in 70 minutes | 0.01 | 1.75 | 0.57 |
| One file of 20,000 events in 20 days | 0.04 | 2.3, with 17 MB | 2.3, with 98 MB |

Many sparse files that each span more than their host's share of the budget still load the rest separately. Refining after the merge would read each history in order,
but a slice needs the refined intervals of the events that it drops.

## The audit's time

The limit was a quarter more. These are ratios of CPU time to the parent commit, on 20 days from `history_generator --noisy`.

| Step | 1 ms | 50 us | 35 us | 5 us |
| --- | --- | --- | --- | --- |
| Solve for the crossings in each part of each span | 1.27 | 1.42 | 1.62 | 1.70 |
| Join a span's parts, decide most spans from their ends, and inline the refiner. The grading as served also skips its search in a span that is always above the tolerance. | 1.18 | 1.19 | 1.20 | 1.15 |

The changes of the second row were measured together. One of them speeds up the grading as served, so the last three ratios understate what refinement alone costs.
Against the same build without refinement, the four ratios are 1.21, 1.22, 1.35 and 1.35.
In `simulate`, the recorder, the refiner and their scoring take 0.4% of the samples.

## Not built

- A segment's rate limits also extend a proof backward without an earlier one. That would narrow the last minute of a long outage, but hardly any 50 us bound.
- The second bound, which rests on no declaration, is not refined.
- A hull for each server, before the vote, would be tighter. The history has no exchanges.
