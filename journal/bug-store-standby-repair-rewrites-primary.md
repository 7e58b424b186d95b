# A standby's damaged catalog makes the primary rewrite its tables again and again

- **Found by** the model tester of the store's repairs.
- **Shows as** a `VACUUM FULL` every 6 s after one flipped bit in a standby's `pg_proc`. Long readers are terminated. No batch is lost.
- **Cause.** `is_table_damaged` takes any internal error for damage of the table, and nothing checks that a rewrite helped.
  It came with [the repair of standbys](bug-store-diverged-standby.md).
- **Fix.** A standby checks the table again after it has replayed the rewrite, and copies the primary if the table still fails.
  It also copies after an internal error outside a table's check, or an invalid page that fails the connection. Nothing repaired those before.
- **Cost.** One needless rewrite remains. Data that cannot be read stays as `postgresql.kept-*`.
- **Test.** `test_standby_with_a_damaged_catalog_copies_the_primary` in `tests/system/test_postgres_standbys.py`.
