# One damaged frame of a SQLite log hides the later runs (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** a backup and a repair that exit with 0 without three acknowledged runs, and delete the log.
- **Cause.** SQLite ends a log at its first bad frame, as after a torn write.
- **Fix.** Commits behind a bad frame are damage: [store-checks](store-checks.md).
- **Test.** `test_damage_before_later_commits_of_the_log_is_reported`, with `test_torn_last_transaction_is_no_damage` as its control.
