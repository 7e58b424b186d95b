# A withdrawn record separated a name from its machine's IPv6 entry

**Fixed.**

- **Found by** a model developer, by reading the code.
- **Showed as** two votes for one machine in a test. A name and an IPv6 entry's reverse name had one IPv4 address in common, and the name or both lost it.
- **Cause.** An [omitted address](bug-two-ipv4-addresses-vote-twice.md#lookups-that-lost-only-some-addresses) was compared with other names' addresses, but not with `reverse_aliases`.
- **Fix.** It is compared with those too. They also count when the host checks whether the joined votes would leave a quorum.
- **Cost.** If the common record was a mistake, the two entries share a vote for an hour after its correction.
- **Tests.** `OmittedAddressOfAReverseNameJoinsVotesUntilTheLookupIsStable` and `OmittedAddressOfAReverseNameLeavesAQuorum`.
