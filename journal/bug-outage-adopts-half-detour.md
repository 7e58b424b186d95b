# After an outage, the estimate took half of a new detour

The bound held.

- **Found by** the model tester of the estimate's fixes, on the real daemon.
- **Showed as** a lasting error of 300 us, if no server replied for over two minutes and all paths gained 600 us in one direction meanwhile.
- **Cause.** `align_with_levels` divided the new delay between the directions, even if one was still at its level and the counter was not interrupted.
- **Fix.** If only a gap started the acquisition, the old clock's extrapolation selects among the alignments that the longer round trip allows,
  weighted by its precision. It also limits the alignment's error. Without that limit the stored exchanges counted as old, and the estimate still moved by 58 us.
- **Limit.** After a reboot, or an outage so long that the extrapolation is less precise than the detour, nothing tells which direction has the delay.
- **Cost.** None measured: in 600 swarm scenarios (seed 771001), availability and the share within 50 us changed by under 0.01 points, with either value of `route_floors`.
- **Tests.** `DetourAtTheEndOfAnOutageDoesNotMoveTheTime` and `TwoWayDetourAtTheEndOfAnOutageDoesNotMoveTheTime`.
