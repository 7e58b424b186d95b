# A rotating reverse name joined most votes

**Fixed.** It was a regression of [one vote for two IPv4 addresses](bug-two-ipv4-addresses-vote-twice.md).

- **Found by** the model tester of the identity fixes, on the real daemon.
- **Showed as** no time from six honest servers, even after a corrected name and a restart. One entry's reverse name had two of the others' addresses, and later two more.
- **Cause.** `inherit_aliases` accumulated `reverse_aliases` past `kMaxReverseAliasCount`, and the calibration stored them.
- **Fix.** If entries use more than two of the accumulated addresses, only the latest result counts as one machine. The earlier ones remain claims, which can exclude the IPv6 entry.
- **Cost.** A renumbered machine that is listed by three old or new IPv4 addresses needs a `group`, as does one whose name has three. Each rotation that joins
  two votes still withdraws the bound.
- **Tests.** `AliasClaimsTest.RotatingReverseNameJoinsAtMostTwoOtherVotes`. `RenumberedReverseNameKeepsItsListedAddressesInOneVote` checks what must stay joined.
