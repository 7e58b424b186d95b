# A failover without a free descriptor ends a server's polls

- **Found by** a model tester of 0.6.0.
- **Shows as** no further request after an outage of over 5 s, for each name with several addresses, until a descriptor is free.
- **Cause.** `ServerLink::set_address` closes the old address's sockets before it has opened one for the next.
- **Fix.** The old sockets stay open until another address has one. If none gets a socket, the host returns to their address. They are closed first only if that frees a number below the process's own limit.
  While the whole system lacks descriptors, an entry therefore stays at an address that has died.
- **Test.** `test_polls_resume_after_a_failover_without_free_descriptors`, and the two `ServerLinkTest.Failover*` tests.
