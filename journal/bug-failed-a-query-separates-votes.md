# Failed A queries gave a known duplicate a second vote

**Fixed.** It was a regression of [repeated reverse lookups](bug-reverse-name-is-not-refreshed.md).

- **Found by** the model tester of the second identity fixes, on the real daemon.
- **Showed as** 25 of 25 intervals that missed true time, by up to 162 us, when that machine and one other lied. With honest machines in a detour, the resolver's recovery
  ended the answers, because the entries that became duplicates again counted as withdrawn votes.
- **Cause.** If only the A query fails, `getaddrinfo` succeeds with the IPv6 address. `set_reverse_addresses` took that result as complete, and cleared the alias.
- **Fix.** A reverse lookup without IPv4 addresses counts as failed, and an alias lasts while the reverse name has it. Forward lookups had the same fault after an hour:
  a former address now expires only if the name has another in its family.
- **Cost.** A name that really loses an address family keeps its shared votes, across a restart too, until the entry is removed for one reload.
- **Tests.** `AliasTest.ResultWithoutIpv4AddressesCountsAsAFailedLookup`, `AliasLastsWhileTheReverseNameHasIt` and
  `AliasClaimsTest.FormerAddressDoesNotExpireWhileLookupsLackItsFamily`.
