# A standby's damaged catalog makes the primary rewrite its tables again and again (open)

- **Found by** the model tester of the store's repairs.
- **Shows as** a `VACUUM FULL` every 6 s after one flipped bit in a standby's `pg_proc`. Long readers are terminated. No batch is lost.
- **Cause.** `is_table_damaged` takes any internal error for damage of the table, and nothing checks that a rewrite helped.
  It came with [the repair of standbys](bug-store-diverged-standby.md), which is kept because a wrong standby is worse.
- **No fix was attempted, and no test exists yet,** for lack of time. A standby that stays damaged could copy the primary instead.
