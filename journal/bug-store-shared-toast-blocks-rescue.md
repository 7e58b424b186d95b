# Rows that share a TOAST value block the rescue of batches

- **Found by** the model tester of the store's fixes.
- **Shows as** 27 of 72 acknowledged batches missing and 18 stored twice, on all three nodes. An outbox was delivered again while
  a query held a snapshot, all nodes were killed, and the primary's disk had one stale table page. Each rescue attempt logs
  `tuple already updated by self`, and a manual `REINDEX` fails.
- **Cause.** The stale page revives the old version of each updated row, and both versions share one TOAST value. The single
  `DELETE` of [the merge](bug-store-duplicate-keys-block-repair.md) deletes its chunks twice, and fails before any batch is rescued.
- **Fix.** The merge keeps the oldest of equal rows, and removes the others with `heap_force_kill` of PostgreSQL's `pg_surgery`, which
  leaves TOAST values alone. If a merge fails, the other batches are still inserted.
- **Rejected by reading.** One `DELETE` for each `ctid` finds the deleted chunks again. After `TRUNCATE` and a reinsertion, a
  backup with an earlier snapshot would see an empty table.
- **Cost.** The unshared TOAST value of a removed row takes space until a `VACUUM FULL`.
- **Tests.** `test_index_repair_merges_rows_that_share_a_toast_value` in `test_postgres_durability.py`, and
  `test_failed_merge_does_not_block_the_delivery_of_other_batches` in `test_postgres_pages.py`.
