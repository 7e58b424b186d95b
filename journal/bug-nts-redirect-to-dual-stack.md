# An NTS redirect to a dual-stack machine gave it two votes

**Closed in 0.6.0** by [votes from the configuration](votes-from-configuration.md).

The model tester of the identity fixes had two key servers name one machine. One entry went to its IPv4 address and the other to its IPv6 one.

Key establishment resolved the name, selected the address in the key server's family, and dropped the others. A numeric IPv6 target got no
reverse lookup, unlike a configured address.

The session now keeps all addresses of the named host, and the IPv4 addresses from the reverse lookup of a single IPv6 target. They relate
entries as any lookup does. With `pool = true`, only those of the other family count. `nts-sessions` has version 2 for them, because a restart
resumes a session without a lookup. Version 1 opens, and only its redirected sessions are established again.

The cost: key servers that all name one pool need `pool = true`. A redirect to a single IPv6 address waits up to
2 s for the reverse lookup. After a downgrade, all keys are established again.

## One key server could join all votes (partly open)

The model tester of this fix let one of six key servers name a round-robin name of all six. The host had one vote and no answer. An entry whose redirect or
reverse lookup names several other entries is now not polled, and relates none of them (`RedirectToSeveralOtherServersCostsOnlyItsOwnVote`). It stays
out until the daemon restarts. The next tester found that the first form of this rule ignored entries with aliases of their own, and that the calibration
kept the exclusion across the restart. The same test covers both. That correction had [faults of its own](bug-alias-claims-across-restarts.md).

A key server that names only one other entry still shares that entry's vote, and can spoil it by lying. Two such liars leave two honest votes, and so no answer,
but never a wrong one. Not polling such an entry would also cost a dual-stack machine that two key servers name both of its entries.
If the honest entry has a redirect too, a liar can name the same target, and the two entries then have identical aliases.
The expected failure is `RedirectToOneOtherServerLeavesItsVoteAlone`.

Tests: the two redirect checks of `tests/system/test_dual_stack_votes.py`, and `SessionFileTest`.
