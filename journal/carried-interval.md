# The carried interval

## Problem

Release 0.2.0 subtracted learned delay floors from the causal limits. Nearly every miss was "unsynchronized" while
the estimate was a few microseconds from true time: 62% answered behind a recorded TCP upload at 8 polls a second,
37% at 64, and 70% when a restart preceded a detour. The floors had 53 constants and 22 rules, and still excluded
true time: in 68 of 2,000 undeclared and 97 of 2,000 declared traces of the search family `--fabric`, which was
written after them.

## Designs

| Design | Result |
| --- | --- |
| Floors (3ce8539) | The figures above. |
| Floors with fewer rules and a wide margin | Not built. A floor needs a detected step, so the restart, reboot and slow-queue rows cannot improve. The comparison below is with the released floors. |
| A carried interval, widened by the clock filter's variance | The first prototype: 8 of 2,000 swarm scenarios lost coverage, because the variance does not know when the clock follows a queue. |
| A carried interval, widened by what each path's delays permit | Kept. |

The kept design rests on one observation. Let the local clock be wrong by e. The apparent forward delay is the real one
plus e, and the apparent reverse delay the real one minus e. Unless the real delays move in opposite directions, the change
of e lies between the two apparent changes. That holds for any clock, so the estimate needs no proof of its own. Steps and
fast queues would make this limit useless, so it is capped by the error that the clock's slope can have.

## What each step gained

Availability is on 24 hosts of `default-site+reroute-step` (DS) and 42 of `storm-realistic` (SR). Misses are traces of the
first search family with an uncovered answer, undeclared and declared.

| Step | DS | SR | Misses |
| --- | --- | --- | --- |
| Dead band on each block's minimum, all movement summed | 28% | 84% | 0 and 14 of 400 |
| Only changes that last a minute count | 72% | 95% | 3 and 14 of 800 |
| The slope's error starts at the causal limits and shrinks only by evidence; no inward movement; the server's largest error since the proof | 51% | 93% | 0 and 4 of 800 |
| A returning delay takes back what it showed; a smaller error for a steady direction; a slope change counts toward one end | 92% | 97% | 2 and 12 of 1,200 |
| The slope of each direction enters that error | 91% | 98% | 0 and 8 of 1,200 |
| A path follows the majority only beyond its noise; the causal bound is the proof | 100% | 100% | 2 and 5 of 1,200 |
| No confirmation by a first block; ages of proofs and blocks | 100% | 100% | 0 and 0 of those; 7 and 12 of 3,000 new ones |
| The limit includes the drift that the slope's error implies | 99.9% | 100% | 2 and 3 of those 3,000 |
| Strict limits for 50 and 100 us | 99.8% | 100% | 0 and 0 of 2,000 of those |

Later steps: counting a large change sooner stopped a leak of 80% under alternating 100 s ramps; margins of 10% and 35% on the
unproved movement removed three swarm failures of 2,000 and cost DS about 2 points; letting one steady direction resolve the
slope's error raised `detour-with-reverse-tcp` from 91% to 100%, and `storm-realistic` at 8 polls a second from 98.2% to 99.2%.

Rows were tuned on the seeds that they show. docs/accuracy.md has the rate on new ones.

Removing one rule from the finished design, on 1,500 new seeds of the first family:

| Removed | DS | `detour-with-reverse-tcp` | Misses |
| --- | --- | --- | --- |
| Nothing | 99.8% | 95% | 0 and 2 |
| Taking back what a returning delay showed | 88% | 70% | 0 and 2 |
| The minute that a change must last | 79% | 99% | 1 and 4 |
| The share of rising delays | 99.8% | 95% | 0 and 2, but opposite staircases are 680 us outside |

## What failed

- **Medians of blocks**, for a direction behind a full queue. No row changed, nor did two hours of either recorded upload. Deleted.
- **Raising every path to the voted limit in each block.** With two silent liars this is a ratchet: the limit grew by 600 us in
  45 minutes while every minimum stayed constant.
- **Counting any smooth ramp as possible drift.** It removed 3 of 18 failing `--fabric` traces, whose queue cancels a change of
  the oscillator. It cost 22 points on `masked-drain` and 6 on `tcp-sawtooth`. The case is now part of the stated assumption.
- **Charging both ends when both directions step.** The clock soon follows a staircase, and no step is then detected. The share
  of rising delays sees the flat part between the steps, and replaced it.
- **Charging large corrections of the clock,** against unequal opposite ramps. It changed nothing: the slope absorbs them.
- **Inflating the filter's slope variance after repeated corrections.** Mixed results, so not kept.

## What got worse

- An undeclared host serves 850 us through a detour, where floors served 200 to 500 us.
- Two constructed cases that floors survived now exclude true time. Both break the path assumption: 25 opposite steps of 5 us,
  each during a gap, on a declared host (84 us outside), and ramps of -10 and +7 us/s behind a slowly built queue (25 us outside).
- With `tolerated_liars` below 2, two paths with opposite ramps pull the clock, and a declared host falls back to 850 us.

## What the swarm found after the design was frozen

3,300 new declared scenarios had four broken promises, where 0.2.0 had none in 10,000.

- Three came from a served bound of 100 us, which had too little margin. That row is deleted. One of the three
  (`--seed 9916`, scenario 1770) still leaves the 50 us bound by 3 us.
- One was a cold start. The late end was proved at the bottom of a drain that the change filter had not yet counted, so the
  rise from there was invisible. The ordinary limit now counts such a rise. The strict one does not.

Counting that rise on every host took `storm-realistic` from 99.99% to 88.9%, so it counts only up to the error of the first slope.

Two later failures (`--seed 9926`, scenarios 571 and 2047) had an estimate that was really about 900 us off, and an ordinary
limit that was 2 to 11% short. A margin of 20 or 35% in place of 10% did not remove 2047. Release 0.3.0 shipped with it.

## Closing the coverage gap

Failures at one in 2,000 scenarios are too rare to tune on. An instrumented bench therefore recorded, for each scenario, the
share of the unproved margin that true time used. The 292 closest of 4,000 new declared scenarios, and later 76 of 14,000,
became a corpus. For the searches, 93 of 24,000 traces failed when the margin was cut to 60%, and became a second one.
So the swarm's seeds 7001 to 7004 and both search families have been used for tuning.

My guess that the limit was "10% short" was wrong. In scenario 2308 of seed 9936 it was 409 us where true time had moved by 1,100.
The failures were of these kinds:

| Cause | Rule | Gain by itself | Cost, in points of DS unanswered |
| --- | --- | --- | --- |
| With both directions noisy, real delays move oppositely by chance, and returning delays take real drift back | Half of the slope's error beyond 6 ppm counts | 3 swarm failures to 1; at 4 ppm, to 0 | 0.9; 3.4 at 4 ppm |
| The clock follows opposite steps, and the delays then look unchanged (657 us wrong with a 45 us bound) | A correction beyond 12 us or across a gap counts | Both failures of the 50 us row | 0.3 |
| A direction that steps in every block has no residual, and so "confirmed" the slope | It shows nothing | Search 7 to 3; at 80% of the margin, 21 to 10 | 0.2 |
| The clock follows a server's holdover, but not its return, which looks like two route steps | A fall of the root distance permits as much movement | Search 7 to 5 | 0.2 |
| One queued block erased all hidden movement | 80% of it outlasts a block | Swarm 2 to 0, search 1 to 0 | 0.1 |
| Route changes in a gap cancelled the error of the first slope | A gap over 50 s confirms nothing | Swarm 1 to 0 | 0 |
| A limit near 1 ms had a margin of only 10% | The movement may be at most 75% of the served distance | At 80% of the margin, search 21 to 16; one wrong rate | 1 |

The last rule replaced the 10% margin, and made the cold-start rule unnecessary. It took `detour-with-reverse-tcp` from 100% to 84%,
because the noise estimate needed 30 blocks to forget an ended queue. Forgetting faster after a deviation below 3% of the noise restored 100%.

At 8 polls a second, the step detector takes short queues for steps, and each counted at once. A step within ten times the noise
must now last like any other change. The eight worst of 30 `storm-realistic` hosts went from 4.8% unanswered to 1.3%. A factor of
4 took `detour-with-reverse-tcp` to 79%, so that recording is still close to the limit.

Tried and not kept:

- **Treating any step as no evidence.** Declared `route-flaps` fell from 99.6% to 97.4%. Only repeated steps count.
- **No revocation by large steps, or of movement that both directions showed.** Nothing changed once the other rules were in.
- **Not counting a fall that only returns from a rise.** DS gained 1.3 points, but near misses above 80% went from 0 to 2.
- **A threshold for corrections in units of the noise,** to pass the 25 opposite steps of 5 us. The clock absorbs them in its slope.

On new seeds, 20,000 swarm scenarios then broke no promise, although two answers of seed 9963, scenario 9642, were up to 17 us outside with
the estimate 0.9 ms off. An independent family, `--metro`, found nothing in 10,000 random seeds,
but hill-climbing towards the carried ends found three traces in 60 climbs. One still fails (`scenarios/regressions/search/start-in-two-way-drain.json`, since fixed), by 53 us for 7 s: after a cold start in a two-way
drain, the proof is tight and 520 us from the estimate, so the limit on movement leaves no margin. A limit of 70% in place of 75% did not
remove it, and cost DS 0.5 points. A margin of 20% of the movement in the ordinary limit removes it, and costs DS 0.8 points. I tried that after the
release's checks, so it is not in 0.4.0. It is the next change to make, although it leaves scenario 9642 as it is.

The fallback design was not built. 0.2.0's floors stand in for it: they have every rule of the fallback but its wide margin,
and they fail 68 of 2,000 `--fabric` traces and answer far less.

## Why a detour on a realistic network does not keep 50 us

With NIC timestamps, the proof before the detour is 21 to 36 us, and the estimate stays within 5 us. The carried end adds up to
17 us for the servers' advertised error, 8 us for noise, and 4 to 15 us for a load step between two blocks. The strict limit also
adds each multipath rehash, and reaches 150 to 200 us.

| Change | Declared `storm-realistic-hardware`, bounds within 50 us (%) |
| --- | --- |
| None | 80.3 |
| No allowance for the servers' error | 80.9 |
| The ordinary limit in place of the strict one | 80.3 |
| That, a fifth of the servers' error, a 10% margin and 2 s of lag | 82.5 |
| That, with no allowance, margin or lag at all | 92.7 |

So no single term is the cause, and even an interval with no margin misses 99%. With priority but software timestamps, the last row
gains one point, because the proof itself is too wide.

## Where 0.4.0 is worse than the floors

Of 2,000 new random scenarios, one loses over 5 points of answers within 50 us against 0.2.0, and 392 gain. Declared, seven lose
over 5 points of bounds within 50 us, and 1,407 gain. The causes are from traces of nine hosts
of each, except for 80388, whose traces showed no loss and which is placed by its events.

| Seeds | Loss | Cause |
| --- | --- | --- |
| 80388, 80558, 80580, 81036, 81568 | 6 to 13 points | A crash within 13 s of a detour's start, mostly while two servers lie. The host serves 850 us until the detour ends, where a floor kept 50 us. |
| 80690, 81998 | 6 to 8 points | A detour of about 500 us while two servers lie, with the same result on a fifth of the hosts |
| 80985, undeclared | 6 points | Two servers creep at 0.13 ppm for two hours on the realistic network, and the estimate is over 50 us off at a small reroute and behind a queue |

## The rules of 0.6.0

The code in `src/estimator/carried/` counts movement by these rules, and then adds a third to all of it:

| Observation | What counts as movement |
| --- | --- |
| A step of 100 us or more | Only as much as the local clock's rate can be wrong |
| A jump of over four times the delay's noise, or a restart | The end grows as fast as the oscillator permits. It keeps that growth, and follows the delays' slope until they stop moving toward it. |
| A queue in the opposite direction | Up to its size, measured from that direction's lowest delay of about a minute |
| A ramp that meets blocks without replies | The ramp continues. |
| A delay below its lasting level | A new proof is widened by the difference, because a return to that level counts only if it continues for six blocks. |
| An error of the clock's rate beyond 6 ppm | Half of it, whatever the delays show, because noisy delays also move in opposite directions by chance |
| A correction of the clock beyond 12 us, or across a gap | It counts whatever the delays show, because it may have followed opposite steps. |

The clock's rate counts as wrong by its change since both directions last confirmed it. The slope of a ramp in either direction adds to that, because a queue that follows the oscillator can keep the other direction steady.
While no direction is steady, the error grows as fast as the oscillator's rate may change.
