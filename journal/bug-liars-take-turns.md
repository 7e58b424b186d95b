# Pairs of liars that took turns outvoted true time

**A limit** for lies without a visible start. `LiesWithoutAVisibleStartMoveTheBoundUntilTheyEnd` asserts it and the recovery.

- **Found by** the model tester of the cluster record.
- **Showed as** proved answers up to 171 us outside their bound, with two pairs of servers 360 us ahead in turns of under a second.
- **Cause.** The vote counts limits of different ages, so three lies that never coincided could still be counted together.
- **Fix.** A server whose timestamps shift on a steady path, or contradict each other, votes with its limits widened by the size of the shift, for 3 minutes. A lie that starts that way counts only when the limits of every earlier lie have expired. The current limits still decide on contradictions.
- **Cost.** An honest route that swaps its asymmetry at the same round trip widens the bound by that swap for 3 minutes. A liar that returns needs 3 minutes to regain one side of its vote: on `storm` with 24 hosts, the share of bounds within 50 us falls from 12.3% to 11.1%. A second vote runs while any server has shifted.
- **Test.** `LiesThatStartWithAStepNeverOutvoteTrueTime` in `tests/bound/alternating_liar_test.cpp`; 41 of its 60 seeds fail without the fix.

## What failed

| Attempt | Result |
| --- | --- |
| The hull of the old and the new limits, in place of a constant margin | The old limits age as in holdover. The model tester of the fixes swapped 100 us between the directions of every honest path, and the host was unsynchronized from 65 s to 180 s later. `HonestRoutesThatSwapTheirAsymmetryCostOnlyTheSizeOfTheSwap` covers it. |
| Only the widened limits vote | It hid an oscillator outside its limits, which shifts every server: no contradiction, and the audit passed the wrong answers. |
| A margin for every retraction | On paths that are seldom free of queues, the lowest round trip includes waiting, and ordinary exchanges look like shifts. 14 of 2,000 swarm scenarios were wider than their honest bound. |
| A margin only once more than f servers have shifted (not built) | Two liars could then widen a bound by shifting beside one honest server, which breaks promise 2. |
| A vote within each round of simultaneous polls (not built) | It gives up the minimum of each server's delays, and a lie can still end between two replies. |

The scorer's honest bound is that of a host whose liars are silent, so it now also adds a server's shifts for 3 minutes. A first version
omitted such a server, and the tester showed that this hid the outage above.

## Under CPU load

The same script still gave wrong answers on a loaded machine, for up to 1 s. A model developer recorded such a run, and found three causes.

| Cause | Fix |
| --- | --- |
| A margin needed 12 of 16 exchanges within 20 us of the lowest round trip. Scheduling latency left about 10, although the lowest round trip was exact. | A shift also counts if it exceeds the median wait, or four times the lower quartile. That needs only four exchanges. |
| A shift was measured on one exchange, so half of that exchange's queue went into the margin. | Later exchanges correct it, until the limits are as narrow as the route. |
| One long wait raised the mean, and a lie in a delayed exchange then tightened a limit unnoticed. | That limit gets a margin, which the next shift includes or reverts. Replacing the limits instead ended the answers in a detour with a shorter return route. |

In 300 replayed traces with lies of 250 to 900 us in turns, mean queues of 1 to 200 us and up to 40% of delayed packets, the wrong seconds fell from 12,127 to 2,496.
The traces that were wrong before their first contradiction fell from 63 to 15, which all have mean queues of at least 80 us.

- **Cost.** A standing queue or a multipath route that changes its direction on a noisy path now gets a margin too. In 400 swarm scenarios, availability
  fell from 80.09% to 79.94%. With one-way detours that alternate on such paths, the unanswered share rose from 10% to 14%. `storm` is unchanged, and
  on `storm-realistic` the share of bounds within 50 us fell from 4.63% to 4.55%. These are averages: one reversal of a large queue
  [ends a host's answers for minutes](bug-detour-swap-ends-answers.md#open-a-standing-queue-that-precedes-the-start).
- **Scorer.** A host whose liars are silent has those margins too, so the honest bound now adds such shifts. Without that, 8 of those 400 scenarios failed.
- **Tests.** `LiesThatStartUnderLoadNeverOutvoteTrueTime` and `LiesThatStartOnQueuedPathsNeverOutvoteTrueTime`; 21 and 28 of their 60 seeds fail without the fix.

### A drained queue erased the margin

The model tester of that fix drained a standing queue of 1.2 ms after lies of 420 us had started, and proved answers missed by about 120 us. The queue had been
100 us deeper at each start, so the shift was still provisional, and half of the drain counted as its correction.

- **Fix.** The corrections of a provisional shift add up to at most half of its first exchange's wait.
- **Cost.** The 300 traces above have 2,577 wrong seconds in place of 2,496, and 16 in place of 15 are wrong before a contradiction. With alternating detours, the unanswered share
  rises from 13.5% to 14.2%. Adding the median wait to the limit recovered neither. Of 140 traces with a drain, all were wrong, and none is now.
- **Test.** `StandingQueueThatDrainsKeepsTheMarginOfALie`.
- **Unchanged.** A retraction that a queue explains also corrects a final shift. In 280 traces whose queue changed its direction in small steps during the lies, that gave no wrong answer.

## Open

A lie whose start the host cannot see still counts beside older ones: one that builds slowly, that is no larger than the median wait of its path, that hides in a new route before it is steady, or that
precedes a contradiction, or a start [without a saved shift](bug-restart-forgets-shifts.md). No rule removes all of them. In one world, each of six servers is 360 us ahead only
for the microseconds in which it answers this host, so one lies at a time. In the other, all are honest and true time is 360 us later.
Every packet is the same. `LiesThatLastOnlyForEachPollDoNotOutvoteTrueTime` is the expected failure.

A noisy path has two such worlds as well. In one, a server steps 200 us ahead. In the other, it is honest, and 200 us of its queues move from the replies to the requests.
A margin for each of those is the failed third attempt above. After a contradiction, the counter may have jumped, so the host has no earlier offsets, as at a first start.
