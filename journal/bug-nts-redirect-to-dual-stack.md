# An NTS redirect to a dual-stack machine gave it two votes

The model tester of the identity fixes had two key servers name one machine. One entry went to its IPv4 address and the other to its IPv6 one.

Key establishment resolved the name, selected the address in the key server's family, and dropped the others. A numeric IPv6 target got no
reverse lookup, unlike a configured address.

The session now keeps all addresses of the named host, and the IPv4 addresses from the reverse lookup of a single IPv6 target. They relate
entries as any lookup does. With `pool = true`, only those of the other family count. `nts-sessions` has version 2 for them, because a restart
resumes a session without a lookup. Version 1 opens, and only its redirected sessions are established again.

The cost: key servers that all name one pool need `pool = true`. A key server that controls a DNS name can put other servers' addresses
under it, and so join their votes. That can end the answers, and never makes one wrong. A redirect to a single IPv6 address waits up to
2 s for the reverse lookup. After a downgrade, all keys are established again.

Tests: the two redirect checks of `tests/system/test_dual_stack_votes.py`, and `SessionFileTest`.
