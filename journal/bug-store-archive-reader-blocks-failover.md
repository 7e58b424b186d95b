# An open read of a node's archive stops commits after a failover (open)

- **Found by** the model tester of the store's repairs.
- **Shows as** no acknowledgement until an operator's `sqlite3` ends its transaction. The log does not name the archive. No batch is lost.
- **Cause.** The archive has a rollback journal, so a reader blocks each commit, and the wait of up to 24 hours is silent.
- **No fix was attempted, and no test exists yet,** for lack of time. WAL mode is untried.
