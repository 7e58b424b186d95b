# A detour that changed its direction ended the proved answers

**Status:** the gap is closed by [the shift invariant](shift-margins.md). A standing queue that precedes the start is a tested limit.

- **Found by** the model tester of the bound, on the real daemon. It was a regression of [the route's floor](bug-round-trip-floor-never-rises.md).
- **Showed as** 99 of 160 s without answers when a one-way detour of 1 or 3 ms changed its direction every 30 s.
- **Cause.** The detour had become the floor, so its change of direction was a shift of every server.
- **Fix.** Each limit has a *direct width*: the lowest width since its direction last gained delay. True time is within that width of the limit, so an opposite limit at that
  distance is harmless even as a lie. An exchange that gives such a limit is no shift. A two-way detour raises both direct widths, so no lie can imitate its swap.
- **Cost.** A freeze within an eighth of a one-way detour's size [goes unseen](bug-counter-jump.md). A partial swap, or one in a detour that began before the daemon, still widens the
  proved bound for 3 minutes, because [liars that take turns](bug-liars-take-turns.md) give the same timestamps.
- **Tests.** `OneWayDetourThatAlternatesKeepsTheProvedAnswers`; `LiesAsLargeAsATwoWayDetourDoNotOutvoteTrueTime` limits the exemption.

## Open: a gap during the detour

The next model tester of the bound added one outage or pause of 10 s to that case, and over 80% of the reads in 180 s had no answer. A gap of 5 s costs none, and 0.4.0 lost none.
No answer is wrong. The limits grow during the gap, so the direct widths expire, and no exchange renews them while the detour lasts.

Keeping each direct width, plus the growth, was tried and does not keep the answers: the swap then gives an opposite limit that is nearer than the direct width, as a lie would.
Keeping it without the growth is unsound, because the oscillator may have drifted by that much while the direct path gained as much delay.

The expected failure is `OneWayDetourThatAlternatesAfterAGapKeepsTheProvedAnswers`.

## Open: a standing queue that precedes the start

The model tester of [the margins on loaded paths](bug-liars-take-turns.md#under-cpu-load) started the daemon behind a one-way queue of 700 or 1,000 us, with default settings,
honest servers and 30 us of jitter. The queue changed its direction once, and 104 to 109 of the next 110 s had no answer. Before noisy paths had margins,
the loss was 0.2 to 5 s. No answer is wrong.

The host never saw that path without its queue, so the reversal has the timestamps of a server that steps by the queue's size. No rule for one server separates the two,
and servers that all step together may be liars that take turns. The margin stays, because those lies give wrong answers without it.

The expected failure is `StandingQueueThatChangesItsDirectionKeepsTheAnswers`. Its simulated host still had no answer 15 minutes after the reversal,
although the sampled margins were zero after 3. Its round trips stay above 1.2 ms, so it is probably unsynchronized as behind any such queue; that was not confirmed.
