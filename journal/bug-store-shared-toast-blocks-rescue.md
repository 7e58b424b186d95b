# Rows that share a TOAST value block the rescue of batches (open)

- **Found by** the model tester of the store's fixes.
- **Shows as** 27 of 72 acknowledged batches missing and 18 stored twice, on all three nodes. An outbox was delivered again while
  a query held a snapshot, all nodes were killed, and the primary's disk had one stale table page. Each rescue attempt logs
  `tuple already updated by self`, and a manual `REINDEX` fails.
- **Cause.** The stale page revives the old version of each updated row, and both versions share one TOAST value. The single
  `DELETE` of [the merge](bug-store-duplicate-keys-block-repair.md) deletes its chunks twice, and fails before any batch is rescued.
- **The batches remain** in the standbys' `rescued-*.jsonl` files, and in the outboxes if those were kept. Keep both.
- **No fix was attempted**, for lack of time. Untried options: one `DELETE` for each `ctid`, or a rewrite of the table.
- **Test.** The expected failure `test_index_repair_merges_rows_that_share_a_toast_value` in
  `tests/system/test_postgres_durability.py` runs the merge on one PostgreSQL with a stale page.
