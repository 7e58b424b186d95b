# A renumbered target of an NTS redirect has two votes

**Closed in 0.6.0** by [votes from the configuration](votes-from-configuration.md).

**Open in 0.5.0.**

- **Found by** the model testers of the core and of lookups, with chronyd.
- **Showed as** proved answers 267 us outside a 32 us bound. The name in a redirect moved, its machine still answered at the old address, another entry had the new one, and that machine and one other lied.
- **Cause.** [New keys need 30 equal lookups](bug-nts-redirect-is-not-resolved-again.md), or 30 minutes. The count restarts with each different result and each restart, so a name that alternates between new addresses never reaches it.
- **Not tried.** Taking each result as aliases at once, with which a short resolver error would join votes for an hour.
- **Test.** The expected failure is `RedirectNameTest.RenumberedTargetGivesAnAliasOrNewKeysAtOnce`.
