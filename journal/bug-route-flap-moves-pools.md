# A short loss of IPv6 routes moved pools to IPv4 for good

**Closed in 0.6.0** by [votes from the configuration](votes-from-configuration.md).

**Status in 0.5.0:** partly open. It costs answers, and gives no wrong one.

**Found by:** the model tester of the network fixes.

**Symptom:** A host with dual-stack pools lost its IPv6 routes for 15 s. Where IPv4 had a route but dropped NTP, it had no time until a restart.
Where IPv4 answered and the loss fell in a 3 ms detour with `route_floors = true`, it had none for the rest of the detour.

**Cause:** The fix of [pool-keeps-unroutable-family](bug-pool-keeps-unroutable-family.md) left a family only when that had no route.

**Fix:** A pool also follows the resolver to a family with a route if no pool has answered for three requests and 5 s. The pools share that
state, because they share the family, and a duplicate sends no request.

**Open:** If any IPv4 member answers, the pools stay there, without the learned IPv6 paths. In a detour, no new path proves 1 ms.

**Rejected, by reasoning:** A delay before the move only changes the length of the loss that shows this, and leaves a host whose routes are gone
without time. Returning from a family that answers discards the paths again. A fix has to keep the paths of both families.

**Test:** `PoolRouteFlapTest`. Its `AnsweringPoolsKeepTheFamilyOfTheirLearnedPaths` is the expected failure.
