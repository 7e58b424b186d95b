# A frozen or jumping counter gives wrong answers, and a backward jump repeats times

**Status:** closed where the hypervisor has VMClock, and a tested limit elsewhere; see [the guards](clock-guards.md). The lost answers after a short freeze stay open.

**Found by** the model developers of the bench's events, who recorded it as a limit, and by the model tester of the core. On the real
daemon, the tester saw proved answers up to 85 us outside for 11 s after a freeze of 330 us, on paths of 200 us with queues.

## What was observable

| Part | Cause | Fix | Before | After |
| --- | --- | --- | --- | --- |
| A freeze or jump that one reply shows | The host waited for the regular polls of f more servers. | It polls all others at once. | 0.48 s; 4.4 s at 8 s polls | 0.16 s; 1.44 s |
| A freeze shorter than the round trip | A server took back its old limits only at an unqueued exchange, and after three of those in 16. | Also if the shift exceeds the path's mean queueing | 10.7 s | 1.14 s |
| A backward jump that stays after the last publication | Readers kept no state. | Each thread compares the counter with that of its last answer. | Up to 1 s of repeated times | None in one thread |

The times are the longest from the fault to the last wrong answer, in 20 trials in virtual time.

A server causes a round of extra polls only after 3 minutes without a disagreement, a host sends at most one round in a poll interval,
and a server with a rate limit or an outstanding request gets none. A lie therefore costs each other server one request from each host.

Two earlier attempts at the short freeze took back limits at a queued exchange once the lowest round trip had recurred three times ever, for each
server alone or for all together. They failed 2 and 3 of 500 swarm scenarios with a bound wider than the honest one.
The rule with the mean queueing adds no failure to those 500 (seed 77101, `--route-floors`), and leaves their mean availability at 83.6%.

Widening the carried end by the shift that a quorum takes back ended a freeze behind a detour in under 3 s, but was undone. The model tester of the bound showed that an honest
detour that changed its direction then ended the answers on 20 of 21 real hosts, and that one liar's shift widened the end. Both are inside the fault model, and the freeze is not.
`SwapToAnyDetourKeepsTheAnswersEvenAfterARestart` covers the first.

The thread's check compares the counter as well as the time, because an operator's consent lowers the time alone, and two daemons have no common order.
It adds one comparison and three thread-local stores to a read. A program that is built with the new header needs the new library.

**Tests.** `tests/host/counter_fault_test.cpp` and `tests/client/counter_jump_test.cpp`.

## What no host can observe

| Fault | The healthy world with the same inputs |
| --- | --- |
| A freeze or a jump, until the next reply | The same counter values, at an earlier or later true time. A frozen virtual machine stops all of its clocks. |
| The same, until f + 1 servers have replied | Those that have replied lie. |
| A backward jump between the reads of two threads | The second thread read first. It sees only the page and the counter, and neither records the other's read. |
| A rate step beyond the envelope, or a freeze, while the offset is within the one-way delays | The counter is steady, and one direction of each path gains the delay that the other loses. |
| A freeze within an eighth of the size of a one-way detour | [The detour changed its direction.](bug-detour-swap-ends-answers.md) |
| A freeze in the first 16 exchanges of a longer detour | A queue moved to the other direction. |
| A freeze behind a detour, with `route_floors = true` | The detours changed by opposite steps. The carried bound stays wrong until the detour ends. |

In each healthy world the answer is right and required. Ordering threads would need a word that every reader of the host writes at each read. The
page is read-only so that no application can harm another's time, and 2 million writes a second from several cores would contend for one cache line.

The expected failures are `FreezeGivesNoWrongAnswerBeforeTheNextReply`, `RateStepBeyondTheEnvelopeGivesNoWrongAnswer`,
`FreezeThatADetourHidesWidensTheCarriedEnd`, `FreezeAsLongAsAOneWayDetourWidensTheCarriedEnd`,
`FreezeInATwoWayDetourEndsTheCarriedAnswers`, `FreezeThatLooksLikeARouteChangeIsDetectedAtOnce` and `AnotherThreadGetsNoEarlierTime`.

## Open: a short freeze costs minutes of answers

The model tester of the bound froze a host for 700 us, 450 us from its servers. Each server records that as its own shift, so the host is unsynchronized for up to
3 minutes, where 0.4.0 lost nothing. The timestamps are those of [liars that take turns](bug-liars-take-turns.md), which give wrong answers without the margin.
The expected failure is `FreezeShorterThanTheRoundTripsCostsOnlySeconds`.
