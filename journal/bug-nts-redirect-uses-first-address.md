# An NTS redirect always uses the first address of the named server

**Closed in 0.6.0** by [votes from the configuration](votes-from-configuration.md).

**Open in 0.5.0.** No answer is wrong.

- **Found by** the model tester of the core, with chronyd.
- **Showed as** an unsynchronized host when the first of the named server's two addresses was down, and when three `pool = true` entries were redirected to one pool and all polled its first member.
- **Cause.** `select_ntp_address` takes the first address in the key server's family. Failover and pool selection move only among the key server's addresses.
- **Not tried.** Selecting the target in `ServerIdentities`, which would have to track a second address for each entry and its learned path.
- **Test.** The expected failure is `test_redirect_fails_over_to_its_second_address`.
