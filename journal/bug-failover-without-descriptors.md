# A failover without a free descriptor ends a server's polls (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** no further request after an outage of over 5 s, for each name with several addresses, until a descriptor is free.
- **Cause.** `ServerLink::set_address` closes the old address's sockets before it has opened one for the next.
- **Fix.** None has been tried.
- **Test.** The expected failure `test_polls_resume_after_a_failover_without_free_descriptors` in `tests/system/test_open_process_bugs.py`.
