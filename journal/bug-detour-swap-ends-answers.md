# A detour that changed its direction ended the proved answers

- **Found by** the model tester of the bound, on the real daemon. It was a regression of [the route's floor](bug-round-trip-floor-never-rises.md).
- **Showed as** 99 of 160 s without answers when a one-way detour of 1 or 3 ms changed its direction every 30 s.
- **Cause.** The detour had become the floor, so its change of direction was a shift of every server.
- **Fix.** Each limit has a *direct width*: the lowest width since its direction last gained delay. True time is within that width of the limit, so an opposite limit at that
  distance is harmless even as a lie. An exchange that gives such a limit is no shift. A two-way detour raises both direct widths, so no lie can imitate its swap.
- **Cost.** A freeze within an eighth of a one-way detour's size [goes unseen](bug-counter-jump.md). A partial swap, or one in a detour that began before the daemon, still widens the
  proved bound for 3 minutes, because [liars that take turns](bug-liars-take-turns.md) give the same timestamps.
- **Tests.** `OneWayDetourThatAlternatesKeepsTheProvedAnswers`; `LiesAsLargeAsATwoWayDetourDoNotOutvoteTrueTime` limits the exemption.
