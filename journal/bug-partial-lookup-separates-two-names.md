# Failed A or AAAA queries gave two names of one machine two votes

**Closed in 0.6.0** by [votes from the configuration](votes-from-configuration.md).

**Fixed.** [The earlier fix](bug-failed-a-query-separates-votes.md) missed this case.

- **Found by** the model tester of the lookup fixes, on the real daemon.
- **Showed as** 25 of 25 intervals that missed true time, by up to 162 us, when that machine and one other lied. The names shared an address only in the family whose queries failed.
- **Cause.** The shared address became a former address of both names, and related them only while it was current for one.
- **Fix.** `assign_votes` joins two names with a common former address while either lacks its family. The rule only joins votes; it excludes no entry.
- **Cost.** Two such names that really lose the family and become separate machines share a vote until one is removed for one reload.
- **Open in 0.5.0.** The model tester of this fix gave six names a common AAAA record and withdrew it, and the host had no time. `getaddrinfo` gives the same results
  as for the failed query, and the wrong answers were worse. The expected failure is `WithdrawnRecordOfTheOtherFamilyDoesNotJoinVotes`.
- **Test.** `AliasClaimsTest.TwoNamesShareAVoteWhileLookupsLackTheFamilyOfTheirCommonAddress`.
