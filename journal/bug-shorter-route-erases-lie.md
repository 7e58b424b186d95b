# A route that became shorter erased the margin of a visible lie

**Fixed** in 0.6.0: [no margin ends early](bound-replay.md). `LieAsLargeAsAnUnseenOneWayDetourKeepsItsMargin` passes.

- **Found by** the model tester of the bound, on the real daemon with default settings.
- **Showed as** proved answers up to 87 us outside for 10 s. Two servers lied by 340 us and went silent, two others stepped by 340 us, and their paths then lost 200 us each way.
- **Cause.** Any fall of the round trip was subtracted from a server's recorded shifts, as if they had been delay.
- **Fix.** A margin is removed only if one direction loses as much delay as the whole margin, and the host does not know that direction to have been short before the shift.
- **Cost.** After a partial swap in a detour, the margin can outlast the detour by 3 minutes. One of 1,600 swarm scenarios (number 254 of `--seed 77301 --hosts 8`) newly fails the `liars`
  width rule, in 3 answers.
- **Test.** `RouteThatBecomesShorterKeepsTheMarginOfAVisibleLie`.

## Open

A lie within an eighth of the size of a one-way detour still loses its margin when that detour ends, if the host did not see the detour start. An honest detour that changes its
direction and then ends has the same timestamps, and `SwapInsideADetourCostsNothingAfterItsEnd` failed when the rule was removed.
The expected failure is `LieAsLargeAsAnUnseenOneWayDetourKeepsItsMargin`.
