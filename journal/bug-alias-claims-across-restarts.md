# Aliases were lost at a restart, or joined other servers' votes

The model tester of the bound found four faults in the [exclusion of an entry whose aliases name several others](bug-nts-redirect-to-dual-stack.md).

| Effect | Cause |
| --- | --- |
| After a restart during a DNS failure, one machine had two votes, and 436 of 697 reads missed. | A restart dropped a duplicate's aliases, including those that only a reverse lookup gives. |
| One key server joined all six votes by naming the others' IPv6 addresses. | The exclusion compared fewer addresses than the relation that joins votes. |
| A corrected entry stayed excluded after restarts. | Its saved NTS session repeated the old aliases. |
| A correction and a restart joined all six votes. | Replaced aliases became former addresses, which the exclusion ignores. |

Now an alias remains an alias until it expires, and the exclusion is derived each time from all aliases, by the relation that joins votes. Successive redirects therefore
count as simultaneous ones do. A start or a reload replaces an excluded entry's aliases only if they are learned again before it votes: a redirect by the first reply, and
a reverse name by a lookup that succeeds. An excluded entry's NTS session is discarded. The aliases of a reverse name also expired after a restart and an hour of failed
lookups; they now last until one succeeds.

The cost: a calibration does not say where an alias came from. An entry with one IPv6 address and no reverse name keeps the IPv4 aliases of an old redirect or a deleted
reverse name until it is removed for one reload. An excluded entry needs its key server after a restart. Two addresses of one machine that only redirects of a third
entry relate need a `group`.

Tests: `tests/host/alias_claims_test.cpp`, which includes random redirects, reverse lookups and restarts, and `check_restart_resolves_a_conflicting_redirect_again`
in `tests/system/test_dual_stack_votes.py`.
