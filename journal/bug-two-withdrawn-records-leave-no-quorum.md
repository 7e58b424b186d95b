# Two withdrawn records together leave no quorum

**Closed in 0.6.0** by [votes from the configuration](votes-from-configuration.md).

**Open in 0.5.0.** No answer is wrong.

- **Found by** the model tester of lookups.
- **Showed as** a host that stayed unsynchronized until a restart, after two groups of three names each lost a common record. The records expire after an hour.
- **Cause.** `forget_withdrawn_addresses` checks the quorum for each address alone.
- **Not tried.** Forgetting both records, which would give six votes to two machines with three names each.
- **Test.** The expected failure is `ServerVotesTest.TwoWithdrawnRecordsLeaveAQuorum`.
