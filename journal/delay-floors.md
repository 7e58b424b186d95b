# Delay floors and path rate limits

[The carried interval](carried-interval.md) replaced this design. Commit 26cb69c removed its code and tests.

## Problem

Causal limits alone answer 63.5% of probes on `reroute.toml`. The first floors (last section) summed
the steps of each direction. They lost coverage in three ways: a floor from a lie outlived it, an
earlier queue hid a later drain, and delay moved between directions during gaps. Their margins also
ruled out a 50 us bound, and they gave up on soft edges.

## What cannot be had

A forward sawtooth has the timestamps of a reverse delay that ramps up for ever, forward steps down,
and a small change of the oscillator. A bound that covers every such reading passes 1 ms within
minutes on any real queue. So some fluctuation must count as noise, and the bound is a proof only
above it. The design keeps that statistical part in one function, `CompensatedPath::get_noise`.

## Choice

Account for every fall of an edge, and release it only as far as the round trip allows.
No detector decides whether delay has left.

## Each part by itself

Availability is in percent: 15 hosts under a 45-minute 3 ms detour with two liars, behind a TCP
sawtooth or on a site with default host settings; and two recordings of real TCP queues. Failures
are traces with an uncovered answer, of 50 with declarations, in which 10 to 600 us move repeatedly
between directions: by alternating ramps, at once, or during gaps.

| Part removed | Sawtooth | Default site | Full queue | Detour and reverse queue | Ramps | At once | Gaps |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | 91.5 | 88.8 | 96.5 | 100 | 0 | 1 | 0 |
| Peak of the round trip | 94.5 | 92.0 | 98.7 | 100 | 50 | 50 | 20 |
| Sum of swings (only the largest counts) | 96.3 | 89.8 | 96.5 | 100 | 50 | 6 | 0 |
| Charging new lowest round trips | 92.6 | 93.8 | 96.5 | 100 | 8 | 0 | 0 |
| Matching opposite steps | 91.5 | 88.9 | 96.5 | 100 | 0 | 4 | 0 |
| Gaps | 91.5 | 91.2 | 96.5 | 100 | 0 | 1 | 12 |
| Proof every 30 s | 91.9 | 88.9 | 96.5 | 100 | 0 | 1 | 0 |
| Floor for a returning server | 87.6 | 85.4 | 96.5 | 100 | 0 | 1 | 0 |
| End of an opposite detour | 91.5 | 88.8 | 96.5 | 75.8 | 0 | 1 | 0 |
| A detour must exceed the noise | 91.5 | 88.8 | 99.1 | 100 | 0 | 1 | 0 |
| Outlier depth in the noise | 69.8 | 73.6 | 89.9 | 50.8 | 0 | 1 | 0 |
| Fastest sample kept for 3 minutes | 91.4 | 88.8 | 60.6 | 100 | 0 | 1 | 0 |
| Path rate limits | 81.3 | 85.9 | 50.3 | 100 | 9 | 11 | 0 |
| Their medians | 92.1 | 88.8 | 66.0 | 100 | 0 | 1 | 0 |
| All: the first floors (30 hosts) | 79.3 | 64.9 | 48.6 | 79.3 | | | |

The proof every 30 s is what `FloorFromEndedLieDoesNotHelpLaterLiars` needs. The rule that a detour
must exceed the noise, with two smaller fixes, removed 13 of 16 failures of the swarm. The causal
slope of each path raises `lockstep.toml` from 99.983% to 99.994%. The table predates the last
fixes below, and a longer memory of outliers (13 to 40 minutes; 3 points on the sawtooth).

## Failures, and what removed them

The first version passed every family above and failed 4% of a swarm with realistic delays.

| Failure | Fix |
| --- | --- |
| A step between directions, split over two blocks, passed for a slope | Slopes need three blocks, count their bends as error, and end at a step |
| The first noisy blocks after a start agreed by chance on a wrong rate | Eight blocks first, and the mean noise as a least error |
| A step was reported after the edge had followed it, and gave a floor above the round trip | Only the rise of the lowest sample qualifies a detour |
| Two-way sawtooth queues became floors | A detour must exceed 2.5 swings of the noise; a floor that falls by 400 us in its first 30 s is discarded |
| The rest of a floor outlived its detour | Floors under 300 us are discarded |
| With five times the jitter, noise counted as steps, which widened the rate limits, which added noise (96% on `storm-jitter.toml`) | Steps are relative to the measured jitter |
| A drain began as the opposite fill ended, before the peak had followed | The peak extrapolates a ramp |
| A floor from a lie passed its proof at a large root distance | The proof uses the smallest one |
| Bursts on top of a detour each left some queueing in the floor | The floor returns to its value before the burst |
| After two liars returned without floors, too few paths had one | A returning server adopts a floor |

## Tried and dropped

| Option | Result |
| --- | --- |
| Floors from small steps up, to offset later steps down | At most 1 point of availability, and three swarm failures in 1,500 |
| Raising the peak at each step up | No failure in the three families, but 83% against 99% on a tuned site |
| Lowering both floors whenever the round trip is below its first value | Counts falls twice: 86% against 99% behind the sawtooth |
| A margin of five times the quieter direction's noise | Removes one more swarm failure in 2,500; 50% on the reverse queue |
| Worst-case instead of likely drift for a step between two polls | 63% against 100% at 16 s polls, measured together with shorter blocks |
| A second fastest sample; discarding a floor at its third large step down | No measured effect |

## Eligibility rules

After the fixes above, 5 of 4,000 swarm scenarios still lost coverage. Most had noise of hundreds of
microseconds in both directions, or no measured noise yet.

| Failure | Fix |
| --- | --- |
| A queue became a floor just after a start | Three blocks of history first |
| Two-way queues became floors or rate limits | Both need a quiet direction, or a large floor that lasts 30 s |
| An opposite step up, or an edge replaced for its age, cleared the exposure of a drain | The exposure stays, except on sharp edges |
| A standing queue hid the start of an opposite drain | Every fall leaves the floor while it lasts |
| A new route paired an old timestamp with a later, smaller root distance | Each sample keeps its own |
| A stale opposite edge inflated a new floor | Its widening is subtracted |

With 60 hosts, the share within 50 us fell from 97.6 to 97.3% on the sawtooth, from 83.0 to 82.0% on
the default site, and from 99.7 to 96.3% on the recorded reverse queue. Stricter rules cost more:

| Option | Default site | Reverse queue |
| --- | --- | --- |
| No floor at all above 40 us of two-way noise | 63% | 49% |
| No new floor above 25 us of it, at any size | 76% | 85% |
| Discard a floor that loses 30 us under an opposite queue | 75% | 48% |

## What is left

The noise is still a statistical limit. Of 48 variants each of the
[search's scenarios](independent-search.md#two-way-queues), 2 of `small-step-down` and 1 of
`two-way-drain` lose coverage. The second option above removed the latter. One swarm scenario with
f = 0 and a noisy two-way drain leaves the worst of 64 hosts at 99.98%.

With declarations, `storm.toml` proves 50 us for 92.1% of probes. Server queues under lockstep cost
about 3 points. A crash costs about 2.5: the 5 to 15 s since the last save can hide a move of 15 to
35 us between directions, which the floor loses for the rest of the detour.

## The first floors

### Method

A scratch simulator drove the bound directly, with true time as the point estimate, so the figures
are availability in percent. The sets were:

- *random*: 200 one-hour scenarios with two liars and two to six route changes or queues;
- *dense*: 4,000 scenarios with 6 to 12 overlapping large faults in 40 minutes, including loss,
  lockstep and restarts;
- *directed*: 4,000 scenarios in which a detour ends while the other direction is queued, on 20 us
  paths and with two liars voted out, so that one wrong floor breaks the bound.

The last two found far more failures than `curlew-bench swarm`.

### Choice

Measure steps of each one-way delay against the counter, and keep their sum. This needs no sharp
round-trip time, and a slow queue never becomes a floor.

| Part removed | random | random, 16 s polls | reroute | lockstep | holdover | Failures in 2,000 directed |
| --- | --- | --- | --- | --- | --- | --- |
| None | 98.38 | 89.8 | 100 | 99.993 | 97.55 | 0 |
| Whole compensated layer | 87.34 | 84.9 | 63.5 | 99.918 | 96.55 | 0 |
| Floors | 87.97 | 85.9 | 64.0 | 99.993 | 97.55 | 0 |
| Path rate limits | 94.03 | 85.1 | 65.1 | 99.918 | 96.55 | 0 |
| Their limit from the base round trip | 98.29 | 86.1 | 100 | 99.922 | 97.35 | 0 |
| Their limit from a constant round trip | 98.25 | 89.4 | 100 | 99.992 | 97.55 | 0 |
| Round-trip check | 98.54 | 89.7 | 100 | 99.993 | 97.55 | 0 |
| Settling beyond one sample | 98.40 | 90.4 | 100 | 99.993 | 97.55 | 0 |
| Margin | 98.56 | 91.0 | 100 | 99.993 | 97.55 | 190 |

The round-trip check stays although the scenario format cannot exercise it: a real queue can fill at
once and drain slowly (`StepThatDrainsGraduallyLosesItsFloor`). Without settling, one dense scenario
fails. Over a 48-hour detour at 1 s polls, the wide end stays near 420 us; at 16 s polls the floors
erode, and availability is 85%.

### Failures, and what removed them

| Failure | Fix |
| --- | --- |
| A detour ended between two samples under 96% loss, inside the widening of the limits | Limit the drop that one sample attributes to drift; at an unchanged round trip, add it to the margin |
| A 320 us detour ended under 1.7 ms of jitter, masked by a queue in the other direction; the margin then shrank with the jitter | The margin keeps its maximum until the floor is zero |
| Decreases just above the margin arrived as several small drops (13 directed failures) | Lower the detection threshold to 200 us, with a margin of up to 320 us |
| A lie ended, which looks like an upward step | Cap the floor by the host's bound |
| One direction drained while the other edge had no samples and followed the rate limit, so the round trip looked constant | Count both edges' noise and the extrapolation as error |
| A host booted inside a queue, and took it for the base round trip | Use the base only after a minute of stable round trips |
| A floor was capped under a large root distance, which then shrank (swarm) | Root distance is part of the margin's maximum |
| A detour swapped direction 20 s after a reboot, unseen under 500 ppm rate limits (swarm) | No path rate limits from times when the rate limits were more than 70 ppm wide |

After the first six fixes, the dense and directed sets had no uncovered answer, at 1 s or 16 s polls.
Those fixes cost 0.09 on the random set, from 98.47.

### Tried and dropped

| Option | Result |
| --- | --- |
| Release the margin when the round trip returns to its reference | Noise releases it by chance, which lost coverage; a guarded version lowered random by 0.14 |
| Give up an edge after 32 samples above it | lockstep 99.958 against 99.971 with an age limit |
| Require a step of 14 times the jitter of the mean, not 28 | Uniform waits look like steps: lockstep 99.970 against 99.994 |
| Assume the middle of the rate limits while settling | 2.8 more at 16 s polls, one more dense failure |
| Cap the slope that counts as drift at 22 ppm | Removed no failure |

### What is left

Nearly all of the remaining loss on the random set is in a tenth of its scenarios, and it stays
without any margin. The likely cause is a standing queue that builds over minutes: a forward queue
that grows at 3 ppm gives the same timestamps as a reverse queue with an oscillator that changes by
3 ppm, so no worst-case bound can exclude either.

## Few tolerated liars

Five of the first 7,000 declared swarm scenarios of seed 8802 lost coverage, by up to a few tens of
microseconds. Four had f = 0 and one f = 1, where the vote follows the worst or second worst floor.
Serving tight floors only from f = 2 fixed three (1317, 3616, 4635). Turning the layer off when an
operator sets f = 0 on three or more servers fixed the others (4897, 5362). Six servers with the default
f are unaffected. This widens the bound; the floors of single paths are still sometimes wrong.

The two runs of 10,000 were made before this change, and only their coverage failures were run again.
Two remain. Scenario 7546 of seed 8802 (declared, five servers, two liars) is up to 270 us outside for
50 s. Scenario 9634 of seed 8801 has four servers, a detour and a 2 ms two-way sawtooth with a 49 s period.
Seed 61764 of the independent search (declared, f = 0) was 37 us outside before this change.
[Drains and slopes](drains-and-slopes.md) has the causes, and the changes that replaced these two rules.
