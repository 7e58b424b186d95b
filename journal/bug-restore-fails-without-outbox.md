# The documented restore fails if there is no outbox

- **Found by** a model's review of the manual.
- **Showed as** exit code 2 from the restore of a SQLite store, although every batch was delivered.
- **Cause.** The shell passed the unmatched pattern `curlew-outbox-*.db` as a file name. The PostgreSQL restore had the same mistake.
- **Fix.** The commands use `nullglob` and `find`. `deliver` still reports a missing file, so a mistyped name of a backup fails.
- **Tests.** `test_documented_restore_requires_a_backup_but_no_outbox` in `tests/system/test_outboxes.py` and
  `test_backup_restores_a_cluster_that_lost_its_disks` in `tests/system/test_postgres_recovery.py` run the manual's commands.
