# The manual permitted deleting the last copy of acknowledged batches

- **Found by** the model tester of the operator's tools.
- **Showed as** 18 to 36 lost batches, with one faulty disk. The SQLite store had lost them through a flipped bit in its log, a truncation, or a
  deletion before the next run. The backup then succeeded, and the operator deleted the outboxes, as the manual said.
- **Cause.** The backup read only the store, which has no trace of such a loss.
- **Fix.** The documented command deletes an outbox only after delivering that outbox to the backup.
- **Cost.** One more read of each outbox.
- **Test.** `test_documented_deletion_of_an_outbox_keeps_batches_that_the_store_lost`, which runs the manual's commands.
