# Failed A queries ended the answers in a detour

**Closed in 0.6.0** by [votes from the configuration](votes-from-configuration.md).

- **Found by** the model tester of the lookup fixes, on the real daemon.
- **Showed as** an unsynchronized host after the resolver recovered, with `route_floors = true`, a 3 ms detour, and three dual-stack machines listed by name and by IPv4 address.
- **Cause.** While a name lacked its IPv4 address, the IPv4 entry was no duplicate, and took over the learned path. When it became a duplicate again, it counted as a
  withdrawn vote, and its path was dropped for one that the name had learned inside the detour.
- **Fix.** The entry that polls a duplicate's machine continues its vote. A name that regains the address of its path returns there, if another entry has kept that path.
- **Rejected.** Keeping the `duplicate` verdict, which the expected failure asked for: a host without an IPv6 route would then poll that machine at neither address.
- **Tests.** `FailedAQueryTest` simulates the detour, and fails with only the first half of the fix. `DuplicateKeepsTheNamesPathWhileLookupsLackItsFamily` replaces the expected failure.
