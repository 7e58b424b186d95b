# Dual-stack pools stayed in an address family without routes

**Found by:** the model tester of the core.

**Symptom:** After the host lost its IPv6 routes, it sent no IPv4 request and had no time until a restart.

**Cause:** A pool's first address gives its preferred family, but `ServerLookup` ignored every result that only had another order.

**Fix:** A pool takes the new order if no address of its preferred family has a route, and the new first address has one.

**Cost:** The change of family discards the learned paths. The return of the routes alone does not reverse it: see
[route-flap-moves-pools](bug-route-flap-moves-pools.md).

**Rejected:** Following each change of the resolver's preference. Without any route, `getaddrinfo` prefers IPv6, so an IPv4 host
would lose its paths whenever its link is down. Working pools would also move when IPv6 returns.

**Test:** `ServerLinkTest.PoolChangesItsPreferredFamilyOnlyIfJustTheOtherHasARoute`.
