# With route_floors, a step can offset drift that a queue hides

**A limit** of `route_floors = true`. Default answers are not affected. For [the quiet-direction bound](quiet-direction-bound.md) such traces are outside the assumption, and it is wrong by more.

[A margin for unresolved ramps](hidden-drift-margin.md) has since removed 99% of the wrong answers below.

- **Found by** the directed traces of [the miss on a fabric](bug-carried-answer-misses-on-fabric.md), 20 of 2,000 of which were still wrong.
- **Shows as** carried answers up to 266 us outside, and rarely a wrong rate bound. It takes three events at once: the oscillator changes its rate,
  a queue cancels that in one direction, and the other direction steps or becomes noisy. That is inside the path assumption.
- **Cause.** The lowest delay of a block lags a ramp by up to a block. A step of about the size of the uncounted drift returns the delay to its counted level,
  so neither counts, and two blocks later the path ruled out the movement and its slope. A restart lost that slope too.
- **Fix.** After a jump, the counted levels rule out nothing until the delays stop moving toward the end (`RampTracker`). Meanwhile the hidden movement grows by the slope
  between the lowest delays, measured at their own times. A restart begins in that state, with the largest slope that the width of the path's limits permits. The format is unchanged.
- **Test.** `*-fast-drift.json`, `drain-cancels-one-block-of-drift.json` and `restart-during-hidden-drift.json` in `scenarios/regressions/search`.
- **Open.** After [the second fix](#the-second-fix), rare misses of up to about 20 us remain, most with restarts. Both served rows have them.
  A restart still loses the slopes of the last two blocks, and an unfinished [return to the counted level](bug-drift-undoes-drain-behind-detour.md).
  A test asserted that on three traces. Its limit was first 20 us; the replayed bound took one trace from 15 to 21 us, at an unchanged rate of misses.
  That is one more answer, not a worse end: the miss grows by about 10 us a second until the bound passes 1 ms, and the ends of both builds agree within 8 us in its last seconds. 0.5.0 is unsynchronized from 500.6 s, and later builds still answer then.
  The new local clock leaves it at 21 us.
- **Rate.** `benchmarks/hidden_drift/run.sh 3000 81000` varies the times, sizes and seeds of those traces. 15 of 3,000 have a wrong answer: 168 of 5,396,031 answers, by up to 129 us.
  That is 99.997% coverage, against the promised 99.9%. The worst 12-minute trace alone has 97.9%.

| Wrong traces, and the largest miss in microseconds | Before | After |
| --- | --- | --- |
| The 2,000 directed traces, on which the fix was chosen | 20, 92 | 2, 21 |
| 1,200 with two crashes during the drift, on which the initial slope was chosen | 19, 266 | 3, 18 |
| 1,500 new seeds | 19, 317 | 5, 266 |

**Cost,** with `route_floors = true`, measured as in that file.

| Within 50 us (%) | Before | After |
| --- | --- | --- |
| `storm`, `reroute`, `reroute-colluders` | 99.9997, 100, 100 | The same |
| `storm-realistic` | 99.988 | 99.94 |
| `tuned-site-reroute-step` | 98.8 | 99.8 |
| `idle-wakeups-reroute-step` | 88.1 | 81.2 |
| `tcp-sawtooth-reroute-step` | 84.4 | 83.5 |
| `default-site-reroute-step` | 87.5 | 79.0 |
| Recorded: a detour with TCP in the other direction | 46.7 | 39.4 |
| Recorded: a 2 ms TCP queue | 98.2 | 68.3 |
| Recorded: TCP in both directions | 29.9 | 28.2 |
| Declared bounds of `storm` (60 hosts), `reroute`, `reroute-colluders` and `route-flaps` | 99.61, 99.89, 99.61, 98.65 | 99.44, 99.58, 99.49, 97.23 |

One part costs most: the slope of two blocks outlasts a third that shows none. It removed one of four misses in 1,000 drains, and took the 2 ms queue from 88% to 69%.
The initial slope alone took the traces with crashes from 10 wrong ones to 5.

Tried and not kept:

- **A delay twice its noise below its level counts as a jump.** None of 1,000 drains stayed wrong, against three, but `AlternatingRampsAddUp` lost its answers and
  `ErrorThatTheProofIncludesCountsOnce` its 50 us bound. With 2.5 times the noise, the first still failed.
- **A jump at three times the noise,** or every movement as one. Neither removed a miss.
- **The initial slope as that of the last two blocks too.** It removed at most one miss, and restarts every 3 s then ended the answers of a detour.
- **Two steady blocks before the levels count again.** It removed no miss, and took the 2 ms queue from 88% to 66%.
- **A counted step charges the oscillator's largest growth.** It removed one miss, and declared `route-flaps` fell to 90%.
- **The oscillator's largest slope in every block with a jump or a queue.** It left one miss in the 2,000, and lost the declared 50 us bound in 6% of `reroute`.
- **Keeping hidden movement while a delay returns toward its level,** and charging a step with the earlier ramp. Without the fix, that took two families from 17 wrong traces to 11.

## The second fix

The remaining misses had six causes. Each test is in `scenarios/regressions/search`. No margin changed.

| Cause | Fix | Test |
| --- | --- | --- |
| One queued block of the opposite direction ruled out the fall that earlier blocks showed | Its lowest delay of about a minute limits the hidden movement | `queued-block-undoes-hidden-drift` |
| Drift rose from a low delay that had not counted | The rise is measured from that delay | `drift-rises-from-uncounted-level` |
| An empty block zeroed the ramp's slope | The ramp continues | `outage-during-hidden-drift` |
| Two adjacent lowest delays showed no slope | The time added to their interval has the largest slope | `adjacent-minima-hide-drift` |
| A jump away from the end erased the slope of two blocks | The slope outlasts it | `opposite-jump-interrupts-drift` |
| Silent paths won the vote on one part of the slope's error, and the others that on the other part | A silent path's outvoted part counts in the second vote | `silent-paths-outvote-drift` |

On 3,000 new directed traces, with crashes and outages, wrong ones fall from 20 to 3, and the largest miss from 545 us to under 2 us.
One of the three, under 1 us, was right before. None is wrong in 300 plain and 300 `--fabric` seeds from 8100000, declared or not.

| Cost: within 50 us (%) | Before | After |
| --- | --- | --- |
| `storm` (24 hosts after), `reroute`, `reroute-colluders` | 99.999, 100, 100 | The same |
| `storm-realistic` | 99.94 | 99.84 |
| `tuned-site-`, `idle-wakeups-`, `default-site-` and `tcp-sawtooth-reroute-step` | 99.3, 81.2, 79.0, 83.5 | 98.9, 73.4, 76.5, 83.4 |
| Recorded, 4 oscillators: a 2 ms TCP queue; a detour with TCP in the other direction | 69.2; 39.4 | 49.0; 39.4 |
| Declared bounds of `reroute`, `reroute-colluders` and `route-flaps` | 99.58, 99.49, 97.2 | 99.15, 99.04, 96.5 |

Tried and not kept:

- **A slope that outlasts every block that does not limit the hidden movement.** It removed 2 of 35 misses, which the fix removes too.
- **The ramp's fastest slope for the age of the lowest delay, and its measured slope between blocks.** Each removed two of the last six misses of the tuning seeds.
  The first cost 0.2 points of declared `reroute`, and the second failed `ErrorThatTheProofIncludesCountsOnce`.
- **The outvoted part of every path,** or a vote on the sum of both parts. Both failed that test.
