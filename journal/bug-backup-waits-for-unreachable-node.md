# The documented backup failed while one node was unreachable

- **Found by** the model tester of the store's fixes.
- **Showed as** exit code 124 and no dump, while a node that precedes the primary in the URL dropped packets.
- **Cause.** The 30 s timeout of [an earlier fix](bug-backup-of-deposed-primary.md) expired while libpq waited for that node.
- **Fix.** The command sets `connect_timeout=5`.
- **Cost.** The backup fails if the primary needs over 5 s to accept a connection.
- **Test.** `test_backup_skips_a_node_that_never_answers` in `tests/system/test_postgres_recovery.py`.
