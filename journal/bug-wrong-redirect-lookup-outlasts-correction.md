# A wrong lookup of an NTS redirect's name outlasts its correction

**Closed in 0.6.0** by [votes from the configuration](votes-from-configuration.md).

**Partly fixed in 0.5.0.** No answer is wrong.

- **Found by** the model tester of [the repeated lookups of that name](bug-nts-redirect-is-not-resolved-again.md), which introduced it.
- **Showed as** an unsynchronized host, even after a reload, once one lookup had given six redirect names a common extra address, or four of them the addresses of two other entries.
- **Cause.** `inherit_lookup` treated the corrected, empty `possible_aliases` as unknown, and restored the earlier list. Also, only a valid reply applied a new lookup, and an excluded entry gets none.
- **Fix.** `has_redirect_lookup` marks an empty list as known, and each lookup applies when it completes.
- **Cost.** Two redirect names of one machine that both lose their only common address get separate votes at once, if no entry has that address.
- **Tests.** `ServerVotesTest.RedirectNamesThatLoseACommonAddressSeparateAtOnce` and `check_reload_ends_exclusion_after_corrected_redirect_lookup`.

## Open

Without a reload, an entry whose redirect name had the addresses of two other entries stays excluded until its lookups have been stable for an hour, because `inherit_aliases` keeps former aliases that long.
Dropping them at once was not tried: a partial lookup would then give one machine two votes. The expected failure is `AliasClaimsTest.CorrectedRedirectLookupEndsTheExclusion`.

With four such names among six entries, the answers return after the correction and a reload, but the former aliases then exclude the two entries that were named.
That also outlasts a restart, which restored all entries before the fix. By reading, it ends after the same hour.
