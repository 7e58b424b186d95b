# A machine that gained a second IPv4 address had two votes until a restart

**Fixed.**

- **Found by** the model tester of the identity fixes, on the real daemon.
- **Showed as** 25 of 25 intervals that missed true time, by up to 133 us, when that machine and one other lied after a reload had listed the new address.
- **Cause.** `ServerLookup` ended the reverse lookups of an IPv6 entry once one gave a single IPv4 address.
- **Fix.** The reverse lookup follows every lookup of the entry. A failed one keeps the alias. A replaced alias lasts for an hour, under the
  [same limit](bug-rotating-reverse-name-joins-votes.md) as other reverse aliases.
- **Cost.** One reverse lookup a minute for each such entry.
- **Tests.** `AliasTest.PairOutlastsAFailedLookupAndGainsASecondIpv4Address` and `ChangedPairIsNotStable`.
