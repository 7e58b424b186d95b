# A reader deletes a log whose first commit is damaged (fixed)

- **Found by** a test that the model tester of the changed tests asked for.
- **Shows as** a store that has lost its `-wal` file, and so the evidence of the damage, after `results list`.
- **Cause.** With the index as evidence of damage, the reader opens the file without locks. SQLite deletes a log without valid commits when such a connection closes.
- **Fix.** No connection without locks checkpoints when it closes: [store-checks](store-checks.md).
- **Test.** `test_damage_before_later_commits_of_the_log_is_reported` with `has_index`.
