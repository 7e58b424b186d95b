# The documented restore hung on a silent node

- **Found by** the model tester of the store's fixes, by reading.
- **Cause.** The `pg_restore` command had no `connect_timeout`, so it never tried the node after a paused one.
- **Fix.** It has the backup's timeout of 5 s.
- **Test.** `test_backup_skips_a_node_that_never_answers` in `tests/system/test_postgres_recovery.py` also runs the restore.
