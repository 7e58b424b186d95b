# After an outage, the estimate takes half of a new detour

**Open.** The bound holds.

- **Found by** the model tester of the estimate's fixes, on the real daemon.
- **Shows as** a lasting error of 300 us, if no server replies for over two minutes and all paths gain 600 us in one direction meanwhile.
- **Cause.** `align_with_levels` divides the new delay between the directions, even if one is still at its level and the counter was not interrupted.
- **Tried.** Nothing yet.
- **Test.** The expected failure is `DetourAtTheEndOfAnOutageDoesNotMoveTheTime`.
