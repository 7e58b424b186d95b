# The documented backup accepted a deposed primary

- **Found by** the model tester of the operator's tools, by reading.
- **Showed as** a successful `pg_dump` from a deposed primary after the new one had acknowledged another run.
  The manual then allows the deletion of that run's outboxes.
- **Cause.** `target_session_attrs=primary` accepts a node that has not yet learned of its replacement.
- **Fix.** The command first commits an empty log message, as the bench's readers do, and dumps the node that confirmed it.
- **Cost.** The backup fails after 30 s while the cluster cannot commit.
- **Test.** `test_backup_fails_on_a_deposed_primary` in `tests/system/test_postgres_recovery.py` runs the manual's command.
