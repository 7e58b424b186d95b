# A damaged SQLite index kept intact batches from being delivered

- **Found by** the model tester of the store's fixes.
- **Showed as** no delivered batch from a backup with one flipped bit in an index page. `results deliver` exited with 2 and
  reported "another process wrote the file during each of 100 reads", although there was no other process.
- **Cause.** The source was read only through its index. After an error, `SqliteReader` took its own `-wal` and `-shm` files
  for a writer's.
- **Fix.** If the source fails `integrity_check`, its table is scanned too, and each batch is delivered from whichever read passes
  its checksum. The reader closes the file before it looks for a writer. The model tester of this fix found that a truncated file still
  gave no batch, so readers now accept one that is shorter than its header says.
- **Result.** The tester's random bit flips left out intact batches in 74 of 396 cases, and now in 4 of 328. Those four damage the schema's
  version, without which `deliver` refuses the file with an error.
- **Cost.** One more read of a damaged file.
- **Test.** `test_intact_batches_are_delivered_despite_a_damaged_index` and `test_intact_batches_of_a_truncated_file_are_delivered` in `tests/system/test_outboxes.py`.
