# A delivery overwrote an intact batch of another run

- **Found by** the model tester of the store's fixes.
- **Showed as** a damaged older run after `results deliver` had exited with 0. The target had one flipped bit in a SQLite
  pointer, or a PostgreSQL index entry that pointed to a reused page.
- **Cause.** [An earlier fix](bug-damaged-backup-batch-blocks-run.md) replaced a row that failed its checksum, and wrote through the damaged pointer.
- **Fix.** Stored contents are never replaced. A repeated commit only increments `commit_count` of an equal row. Even that can
  free a page that two SQLite rows share, so `deliver` writes nothing to a file that fails `integrity_check`.
- **Cost.** Each `deliver` reads its whole SQLite target once. A damaged target needs a delivery to a new store.
- **Test.** `test_delivery_overwrites_no_batch_through_a_damaged_pointer` in `tests/system/test_outboxes.py`.
