# A damaged batch in a backup blocked the rest of its run

- **Found by** the model tester of the operator's tools.
- **Showed as** a backup that stayed at 1 of 18 batches after one bit had flipped in it.
- **Cause.** A commit took any different row under its key for another run's, without verifying that row's checksum.
- **Fix.** The error names the damage, and the delivery continues if the header or the row's checksum identifies the run.
  The first fix replaced the row, and [lost data](bug-delivery-overwrites-other-batch.md).
- **Cost.** Each delivery of that batch exits with 2 until the operator delivers to a new store.
- **Test.** `test_damaged_batches_of_a_backup_are_named_and_kept` in `tests/system/test_outboxes.py`.
