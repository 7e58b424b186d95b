# Two liars and one changed route discard the previous bound

**Status:** closed by [the shift invariant](shift-margins.md).

**Found by** the model tester of the core, by reading. **Fixed** for lies that the vote excludes, and **open** for smaller ones. No answer is wrong, and the estimate stays inside the honest bound.

Two servers step by 1 s. Ten seconds later, an honest path changes from 50 and 750 us to 400 us each way. The bound's late end
went to 416 us. With the two liars silent it stays at 168 us, and grows from there with the drift.

**Cause.** When more than f servers have taken back limits, the previous bound may rest on lies, so the next vote ignores it. The
liars supply two of the three. The new bound is the one that the honest servers' current exchanges support, which is what the bench's
`honest_width` allows, so only the stronger claim "no wider than with those two silent" fails.

**Fix.** A server is not counted while the current limits of the others outvote it, or for a lie that was outvoted and has ended. No bound rests on such a lie.

**Why the rest stays.** Liars that step by 250 us stay inside the bound, and still count. The same inputs arise if the third server's earlier replies were a lie that has ended. The previous bound can then be wrong, and this rule ends that.

| Option, by reasoning | Rejected because |
| --- | --- |
| Need 2f + 1 retractions | It lengthens the wrong answers after three liars or a short freeze. |
| Count silent servers too | It makes the two cases equal only by widening the bound of every host with two silent servers. |

**Tests.** `LiarsAndOneChangedRouteDoNotWidenTheBound` and the expected failure `LiarsInsideTheBoundAndOneChangedRouteDoNotWidenIt`, in `tests/bound/successive_liars_test.cpp`.

## A related count

`is_clock_following_queue` looks back 400 s, so pairs of liars that are over 3 minutes apart can make its quorum. Lies of +700 and −700 us do.
The host then restarts its local clock from the long-term rate. In 24 such cases the estimate stayed within 8 us, with or without a restart, and no answer was lost.
The bound never reads that clock. `LiarsThatImitateARateErrorDoNotMoveTheEstimate` keeps one case.
