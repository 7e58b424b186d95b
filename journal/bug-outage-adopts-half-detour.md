# After an outage, the estimate took half of a new detour

**Fixed** in 0.6.0 for short outages, by [a limit on the drift](phase-likelihood.md#other-fixes). After a reboot or a long outage it is a limit. The bound held.

- **Found by** the model tester of the estimate's fixes, on the real daemon.
- **Showed as** a lasting error of 300 us, if no server replied for over two minutes and all paths gained 600 us in one direction meanwhile.
- **Cause.** `align_with_levels` divided the new delay between the directions, even if one was still at its level and the counter was not interrupted.
- **Fix.** If only a gap or a restart started the acquisition, and the old clock's extrapolation leaves one direction within 50 us of its level,
  the other direction has the whole detour.
- **Tried.** Letting the extrapolation select any division of the delay. The model tester of that fix showed that it kept a drift of 180 us, or ended
  the answers, when the paths returned symmetrically longer.
- **Open** after a reboot, after a drift of over 50 us or an eighth of the detour, and for a detour with two unequal directions. That detour has the timestamps of a symmetric one and a drift.
- **Cost.** A drift within 50 us of a symmetric detour's one-way delay is kept, and at 500 us ends the answers. A one-way detour near 1 ms now ends the answers, as it does without an outage;
  before, they were about 500 us off.
- **Tests.** `DetourAtTheEndOfAnOutageDoesNotMoveTheTime` and `SymmetricDetourAtTheEndOfAnOutageDoesNotKeepTheDrift`. The two-way case is
  `TwoWayDetourAtTheEndOfAnOutageDoesNotMoveTheTime`.
