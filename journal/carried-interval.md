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
limit that was 2 to 11% short. 2047 still fails. A margin of 20 or 35% in place of 10% did not remove it.

The fallback design was never built, and coverage is still below 0.2.0's on the swarm.

## Why a detour on a realistic network does not keep 50 us

With NIC timestamps, the proof before the detour is 21 to 36 us. Servers advertise up to 17 us between their updates, and a
carried end must allow for that again, because the clock follows them. With the step and the noise, the end starts near 53 us.
