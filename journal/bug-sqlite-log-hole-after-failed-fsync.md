# SQLite acknowledges batches behind log frames that a failed fsync never wrote (fixed)

- **Found by** the model tester of the operator's tools.
- **Shows as** the loss of each batch acknowledged after a brief write error, once the power fails or the log leaves the page cache.
  On ext4 over a full thin volume, a `live` run lost 8 of 11 batches from the store and the outbox, a restarted bench 9 of 40, and a store node's archive 7 of 8 rows.
- **Cause.** Linux marks the pages of a failed `fsync` as clean. The next recovery accepts their frames from the page cache, and later commits
  are appended behind them. On the disk, the log ends at that hole.
- **Fix.** Each writer rewrites and synchronizes a nonempty log under the write lock when it opens the file. A reader of the bench that closes last does so too,
  because it then copies the log into the database. The three cases above lose nothing.
  `wal_checkpoint(TRUNCATE)` was rejected: any reader blocks it, and it copies frames that are not durable.
- **Cost.** One write of the log, usually under 4 MiB, and one `fsync`, for each open beside another connection or after a crash.
- **Another program's recovery.** The pages can leave the cache before the rewrite. The writer then finds fewer valid frames than the index has, and commits nothing.
- **Test.** `test_recovered_log_is_rewritten_before_its_first_sync` and `test_nothing_is_committed_behind_a_frame_that_only_the_index_has` in `tests/system/test_sqlite_log.py`.
