# Failed A queries end the answers in a detour

**Open.**

- **Found by** the model tester of the lookup fixes, on the real daemon.
- **Shows as** an unsynchronized host after the resolver recovers, with `route_floors = true`, a 3 ms detour, and three dual-stack machines listed by name and by IPv4 address.
  List each machine once.
- **Cause** (by reading). A forward lookup without IPv4 addresses ends the `duplicate` verdicts. Entries that become duplicates again count as withdrawn votes.
- **Attempts.** [An earlier fix](bug-failed-a-query-separates-votes.md) covers reverse lookups. No fix was tried for forward lookups, for lack of time.
  Keeping the missing family's addresses as machine addresses may fix it.
- **Expected failure.** `AliasClaimsTest.DuplicateRemainsWhileLookupsLackItsFamily` shows the lost verdict; it does not simulate the detour.
