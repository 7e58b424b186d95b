# A shared reverse name removed or joined all votes

**Closed in 0.6.0** by [votes from the configuration](votes-from-configuration.md).

The model tester of the daemon's fixes gave six honest servers one round-robin reverse name. The host had no time in two configurations.

| Entries | Effect | Cause |
| --- | --- | --- |
| Two by IPv6 address, four with NTS redirects | All six were excluded. | Being claimed by two entries counted as claiming both, even if those were excluded. |
| Five by IPv6 address, one by IPv4 address | All six had one vote. | Each claimed only one entry, and votes were joined through it. |

`AliasClaims` now excludes one entry at a time: the one that would join the most configured votes, by its own claims or by those of others. The exclusion
of a dual-stack name does not separate the entries that redirect to its two addresses.

The second configuration is still open: the host has no time. Its lookups equal those of one machine with several addresses, to which separate votes
[gave wrong answers](bug-two-ipv6-addresses-vote-twice.md). List all servers in one family, or give each its own reverse name.
If that name has no IPv4 address, [also remove the entry for one reload](bug-corrected-reverse-name-keeps-duplicates.md).
`SharedReverseNameCostsAtMostTheLessUsedFamily` has this case as an expected failure.

Taking a name with three or more IPv4 addresses for several machines would restore the time. It would also give two votes to a machine on three networks that is listed by one
IPv4 and two IPv6 addresses, so the entries still share a vote (`MachineWithThreeAddressesInEachFamilyAndOneIpv4EntryHasOneVote`).

Test: `tests/host/alias_invariants_test.cpp` enumerates small configurations against the invariants in `alias_claims.h`.

A dual-stack name, or a `group` of IPv4 addresses, acts as that one IPv4 entry, even if it is polled over IPv6.

## A name of two IPv4 machines (open)

A reverse name with two IPv4 addresses [counts as one machine](bug-two-ipv4-addresses-vote-twice.md). The model tester of that fix gave each of two sites one name for its
two IPv4 servers and its IPv6 server. The host had two votes and no time; before the fix, it answered. One such name beside two liars also ends the answers.
The lookups equal those of one machine, to which separate votes gave wrong answers. Give each IPv6 server its own reverse name.
The expected failure is `SiteNameWithTwoIpv4MachinesLeavesThemTheirVotes`.
