# A repaired standby steps down when it is promoted

- **Found by** the model tester of the store's repairs.
- **Shows as** no acknowledgement in the 65 s after a failover. No batch is lost.
- **Cause.** The repair leaves `checksum_failures` above zero, which `exit_if_damaged` takes for current damage.
- **Fix.** Only a failure since the start of the node's term as the primary counts. Each term begins with a copy, which finds a page that is still damaged.
- **Test.** `test_repaired_standby_stays_the_primary_after_a_failover` in `tests/system/test_postgres_standbys.py`.
