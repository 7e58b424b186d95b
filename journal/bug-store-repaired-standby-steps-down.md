# A repaired standby steps down when it is promoted (open)

- **Found by** the model tester of the store's repairs.
- **Shows as** no acknowledgement in the 65 s after a failover. No batch is lost.
- **Cause.** The repair leaves `checksum_failures` above zero, which `exit_if_damaged` takes for current damage.
- **No fix was attempted, and no test exists yet,** for lack of time.
