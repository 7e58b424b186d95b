# A run that was recorded in a damaged SQLite store overwrote earlier batches

- **Found by** the model tester of the store's fixes, as a lead.
- **Showed as** an unreadable earlier run after `simulate`, when one entry of the file's free list named a page in use.
- **Cause.** Only `deliver` [checked its target](bug-delivery-overwrites-other-batch.md).
- **Fix.** `simulate` and `live` make the same check before they start, and exit with 2 if it fails.
- **Cost.** Each run reads the whole SQLite file once.
- **Test.** `test_bench_overwrites_no_batch_through_a_damaged_free_list` in `tests/system/test_outboxes.py`.
