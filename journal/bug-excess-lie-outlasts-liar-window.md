# A lie of more servers than are tolerated outlasted the liar window

**Fixed** for proved answers. **A limit** for carried ones, where no complete fix is possible. It needs more than f liars at once.

- **Found by** `search-bound.sh search --excess-lie`, which the test suite did not run.
- **Showed as** proved answers up to 2.5 ms outside, as long as 15 minutes after the lie had ended.
- **Cause.** Each bound was the previous one, advanced at the rate limits and clipped. A lie that ramps narrows both around wrong values. If a detour
  or a queue then hides one end, nothing contradicts them.
- **Fix.** `StaggeredBound` runs six bounds that start from nothing 30 s apart, and serves the oldest until it is 3 minutes old. The calibration
  keeps each one with its start, so restarts do not extend a lie. Two that exclude each other are a contradiction.
- **Tests.** `tests/bound/staggered_bound_test.cpp`, and `excess-lie-*.json` in `scenarios/regressions/search`.

| Version | Seeds with a wrong proved answer, of 1,500 from 3000000 | Answered, undeclared | Remarks |
| --- | --- | --- | --- |
| 0.4.0 | 8 | | |
| The baseline's limits widen in each liar window | 4 | 69.1% | Removed again, because generations cover it |
| Four generations | Not run | | About 20% more CPU time in `storm`. The holdover in `RemovalOfAnHonestServerInAShortDetourKeepsTheAnswers` ended too early. |
| Six generations | 0 | 68.8% | Together with [the route's floor](bug-round-trip-floor-never-rises.md), 80% more CPU time in `storm` and 50% in `storm-realistic`, whose scores are unchanged |

The mean availability of 400 swarm scenarios (seed 77301) fell from 81.3% to 80.6%, and from 85.4% to 84.8% with `route_floors = true`.

At short poll intervals the window costs little ([long ones extend it](bug-long-polls-lose-answers.md)), because the default envelope has no use for older exchanges. For a bound of w microseconds, the best span for the rate plus the
holdover to 1 ms is sqrt(200 + w / 10) / 0.1 seconds: 155 s for 400 us. A steadier envelope has a longer holdover, which a window of 3 minutes
would end, so its generations live as long as that oscillator needs to drift equally far. A lie can then last that long too, as it can through any holdover.

## Limit: carried answers

With `route_floors = true`, 3 of 600 seeds have a wrong carried end until their detour ends. [Widening it by a visible shift](bug-counter-jump.md) left one, but was undone.
In one world the servers are honest, and at some time each request
starts to take d longer. In the other, all servers were d behind until that time, and each reply takes d longer from then on. Every timestamp is the same, and true time
differs by d. A carried bound that is right in the second world after 3 minutes is the proved one, which is the default.

`test_lie_of_too_many_servers_moves_a_carried_end_only_until_the_detour_ends` asserts the limit and the recovery, with both `excess-lie-*.json` in `scenarios/limits`.
