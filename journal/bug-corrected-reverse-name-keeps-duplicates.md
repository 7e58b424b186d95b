# A corrected reverse name without IPv4 addresses keeps its entry a duplicate

**Closed in 0.6.0** by [votes from the configuration](votes-from-configuration.md).

**Open in 0.5.0.** It is a regression of [the fix for failed A queries](bug-failed-a-query-separates-votes.md), which stays because it prevents wrong answers.

- **Found by** the model tester of the lookup fixes, on the real daemon.
- **Shows as** three IPv6 entries that stay `duplicate` after each gets its own reverse name and the daemon restarts. One liar then makes the host unsynchronized.
  Remove each entry for one reload, one at a time.
- **Cause.** `getaddrinfo` gives the same result for a name without A records as for a failed A query, so the saved aliases are never cleared.
- **Attempts.** No fix was tried, for lack of time; only the manual's advice was corrected. A fix needs the status of the A query.
- **Expected failure.** `AliasClaimsTest.RestartWithAnIpv6OnlyReverseNameEndsTheExclusion`.
