# After a route became longer, the host saw no shift of its timestamps

**Status:** closed by [the shift invariant](shift-margins.md).

- **Found by** the second model tester of the core, on the real daemon with default settings.
- **Showed as** proved answers up to 165 us outside when liars took turns after each path had gained 15 us each way, and up to 300 us outside for 23 s
  after a freeze of 700 us on paths that had gained 200 us.
- **Cause.** A shift is measured against the lowest round trip, which was the lowest since the start. On a longer route, every exchange counted as queued for good.
- **Fix.** `RecentWidths` follows the route: the floor is the lowest of 16 exchanges once 12 of them agree, and otherwise of the last 64 to 128. A stored limit keeps the
  floor of its own time, or each detour would retract it. While such a limit remains, each exchange is also compared with the last unqueued one.
- **Cost.** Delay that changes its direction on a longer route now widens the bound, as it already did on the shortest one, [unless it is a whole one-way detour](bug-detour-swap-ends-answers.md).
- **Tests.** `LiesThatStartWithAStepOnALongerRouteNeverOutvoteTrueTime`, of which 40 of 60 seeds fail without the fix, and `ShortFreezeOnALongerRouteIsDetectedAtOnce`.

A floor from 16 exchanges on every path was tried first. Queued paths then retracted limits by chance, and `BoundIsNoWiderThanWithTheLiarsSilent` failed by 51 us.

The scorer's honest bound allowed for shifts at the lowest round trip ever, so it had the same fault, and now follows a steady route too.

A shift in the first 16 exchanges of a new route is still not recorded, because the path is not yet known to be steady. It belongs to [the lies whose start is unseen](bug-liars-take-turns.md#open).

## The scorer missed some shifts

**Fixed:** [a second estimator](honest-width.md) replaced its model of shifts. Both scenarios are in `scenarios/regressions`.

In 1 of 1,000 swarm scenarios (number 800 of `--seed 77402 --hosts 8`), the `liars` rule now fails although the extra width comes from an honest server. Its multipath route
rehashes every two minutes. The host records shifts of 40 us that add up to a margin of 227 us. The scorer misses one of them, so its own margin expires.
It also fails with `--route-floors`. No answer is wrong. Letting the scorer count a shift whose first exchange is queued left 26 of the 47 answers too wide, and was not kept.

That scenario passes since [the corrections of a shift are limited](bug-liars-take-turns.md#a-drained-queue-erased-the-margin), in `HonestWidthAllowsForEveryShiftOfAMultipathRoute`.
The scorer is unchanged.

The scorer also misses a few [shifts behind queues](bug-liars-take-turns.md#under-cpu-load), because its floor and its fastest exchanges are not exactly the host's.
Numbers 19, 173, 389 and 972 of `--seed 1` fail the rule.
