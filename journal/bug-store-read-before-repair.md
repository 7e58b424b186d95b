# Readers and backups miss lost rows until the repair

- **Found by** the model developer of [the archives](bug-store-running-primary-damage.md), from a tester's lead.
- **Shows as** an incomplete or unlisted run, or a `pg_dump` that succeeds without some batches, between the loss of a page on the primary and
  the next comparison. That took up to 12 s with a table of 377 MB. The cluster loses nothing, and the next backup has the batches.
- **Cause.** The primary cannot tell that it has lost rows, and a reader asks no other node.
- **Fix.** After its read, a reader waits for a comparison by the primary's node and one by a standby, which begin after its request.
  A repair inserts its rows in the transaction that rebuilds the indexes, so the reader fails if an index has a new file.
  `deploy/postgres_cluster/read_confirmation.py` has the protocol.
- **Rejected.** An earlier comparison leaves the window open. "This comparison found no loss" is wrong if another node repaired first.
  A standby's reply alone is wrong if that standby copied the primary after the loss.
- **Cost.** A list, the latest run, an incomplete run and a backup wait up to 2 s plus one comparison, and fail after any `REINDEX` or
  `VACUUM FULL` during the read. Frequent readers make the nodes compare without a pause. Each node connects to the primary in each cycle.
  Commits wait while a repair inserts. Older benches and backup scripts work as before, without the check.
- **Still open:** [the only node with the batches is down](bug-store-read-without-last-copy.md).
- **Tests.** `tests/system/test_postgres_readers.py`, and `test_backup_before_the_repair_fails_or_has_every_batch` in `test_postgres_archive.py`.
