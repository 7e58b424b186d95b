# A list or backup of an idle store takes up to 22 s

- **Found by** the model tester of the store's fixes, as a regression of [confirmed reads](bug-store-read-before-repair.md).
- **Cause.** Without a commit, the primary flushes only whole pages of its log. A standby waited to replay a flush LSN inside a record.
- **Fix.** If the flush LSN is at a page boundary, the standby's node commits an empty message on the primary and waits for that.
- **Test.** `test_wait_for_replay_ends_if_the_primary_has_flushed_part_of_a_record` in `tests/system/test_postgres_standbys.py`.
