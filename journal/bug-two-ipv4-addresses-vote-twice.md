# A machine that was listed by two IPv4 addresses and an IPv6 address had two votes

**A limit since 0.6.0:** such entries [need a `group`](votes-from-configuration.md). Test: `MachineWithUnrelatedAddressesHasSeveralVotesUntilItGetsAGroup`.

**Fixed** if it is listed by at most two IPv4 addresses, except as [below](#open). With more, it needs a `group`.

- **Found by** the model tester of the identity fixes, on the real daemon.
- **Showed as** answers that were 200 ms wrong, when that machine and one other lied and two honest ones were down.
- **Cause.** Only the reverse name of the IPv6 entry relates the IPv4 entries. `AliasClaims` treated it as a key server's claim, which
  [must not join the votes of others](bug-nts-redirect-to-dual-stack.md), and excluded that entry.
- **Fix.** No key server selects the reverse name of a configured address. If it has at most two IPv4 addresses (`reverse_aliases`), the entries that have or
  redirect to them share a vote, whichever entries are excluded. The calibration stores them behind a flag.
- **Cost.** Two machines whose common reverse name has two IPv4 addresses share a vote if they are listed in both families. A corrected name separates them after an hour.
- **Tests.** `MachineWithTwoIpv4EntriesHasOneVote` enumerates the kinds of entry beside one liar's claims. `ReverseAliasesShareAVoteUntilAStableReverseLookupLacksThem`
  and `check_reverse_name_relates_two_ipv4_addresses` cover restarts.

## The order of the entries changed the result

Ties between exclusions went by index, and now go by configured address. An excluded entry also made a later entry of its machine a duplicate, so that
neither was polled. Test: `EntryOrderChangesNeitherTheExclusionsNorTheVotes`.

## Two entries of a name with more addresses

A model developer extended the rule to a larger reverse name of one IPv6 entry, if only two other entries use its addresses. That joins no more votes
than a name with two addresses does. After a restart it needs a successful reverse lookup. Test: `MachineWithEntriesForTwoOfThreeIpv4AddressesHasOneVote`.

## Lookups that lost only some addresses

Two names that both lost their common address, and kept others of its family, had two votes at once. An address that a lookup loses without gaining another is
now *omitted*, and two names that have omitted the same one share a vote until it expires after an hour. Joining by every common former address would leave a host
without time for an hour after a resolver gave all names one wrong address. The calibration stores the omitted addresses behind flag 64.
The cost: names of different machines that withdraw a common record keep one vote for that hour.
Tests: `NamesThatOmitTheirCommonAddressShareAVoteUntilTheLookupsAreStable` and `NamesThatAllResolvedToOneWrongAddressSeparateAtOnce`.

The model tester of that rule withdrew a common record from all six names, after a restart or for the second time, and the host kept one vote and had no time.
An omitted address is now forgotten if no entry has it and joining its names would leave no quorum, as with five of six. Such a host had no time with the record either.
The cost: five names of one machine that all lose their only common address get five votes at once, as before the rule; their lookups are the same. They need a `group`.
Removing the whole rule would also separate two names, in a configuration that works. Test: `WithdrawnRecordTest`.

## Open

A machine that is listed by three or more IPv4 addresses, or by two of three beside several IPv6 addresses, gives the same lookups as that many machines with a round-robin reverse name. Joining those would
[leave such hosts without time](bug-shared-reverse-name-removes-votes.md), so its IPv4 entries keep separate votes, as they do without an IPv6 entry.
The expected failure is `AliasInvariantsTest.MachineWithThreeIpv4EntriesHasOneVote`.

Two IPv4 entries also keep separate votes if only a third entry's NTS redirect relates them: by a name with both addresses, or by the reverse name of its IPv6 target.
That entry is excluded. A lying key server gives the same lookups for two honest machines, and would spoil both votes if they were joined. Such entries need a `group`.
The expected failure is `TwoIpv4EntriesThatOnlyARedirectRelatesHaveOneVote`. `RedirectsToANameWithTwoIpv4AddressesHaveOneVote` covers the machine with one other entry.

Joining the two entries that an excluded entry names was built, and passes that test. It was not kept: one lying key server then joins two honest votes of a correct
configuration, which widens the bound against promise 2. `ClaimsOfOneEntryCostAtMostOneVote` and three other tests of liars' claims failed.
