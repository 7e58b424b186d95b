# A machine that is listed by two IPv4 addresses and an IPv6 address has two votes

**Open.** A `group` avoids it.

- **Found by** the model tester of the identity fixes, on the real daemon.
- **Shows as** answers that are 200 ms wrong, when that machine and one other lie and two honest ones are down.
- **Cause.** Only the reverse name of the IPv6 entry relates the IPv4 entries. `AliasClaims` excludes that entry, because one entry's claims must not join the votes of others.
- **Tried.** Trusting such claims [let one key server join all votes](bug-nts-redirect-to-dual-stack.md). Trusting a reverse name with at most two IPv4 addresses is untried.
- **Test.** The expected failure is `AliasInvariantsTest.MachineWithTwoIpv4EntriesHasOneVote`.
