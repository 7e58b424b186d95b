# A rotating pool forgets its members' rate limits

**Closed in 0.6.0** by [votes from the configuration](votes-from-configuration.md).

**Open in 0.5.0.** No answer is wrong, and no fix was tried.

- **Found by** the model tester of lookups.
- **Showed as** 5 requests a minute to servers that always send RATE, from a rotating name with `pool = true`. Without `pool`, it sends 1.
- **Cause.** `ServerSet::set_identities` erases the `former_backoffs` outside `get_related_addresses`, which omits a pool's former addresses.
- **Test.** The expected failure is `ServerVotesTest.RateLimitOutlastsARotationOfAPoolsMembers`.
