# A damaged SQLite index keeps intact batches from being delivered (open)

- **Found by** the model tester of the store's fixes.
- **Shows as** no delivered batch from a backup with one flipped bit in an index page. `results deliver` exits with 2 and
  reports "another process wrote the file during each of 100 reads", although there is no other process.
- **Cause.** The source is read only through its index. After an error, `SqliteReader` takes its own `-wal` and `-shm` files
  for a writer's.
- **The batches remain** in the damaged file, where `SELECT * FROM curlew_batches NOT INDEXED` returns all of them. Keep that file.
- **No fix was attempted**, for lack of time.
- **Test.** The expected failure `test_intact_batches_are_delivered_despite_a_damaged_index` in `tests/system/test_outboxes.py`.
