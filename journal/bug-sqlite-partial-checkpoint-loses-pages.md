# A write error after a partial checkpoint corrupts a SQLite store (fixed)

- **Found by** the model developer who fixed [the hole in the log](bug-sqlite-log-hole-after-failed-fsync.md).
- **Shows as** "database disk image is malformed" after a power loss, with 2,242 acknowledged batches and no logged error.
  It takes a second connection during a checkpoint, and a disk that briefly refuses new blocks while the log reuses its own.
- **Cause.** A checkpoint that another connection limits records its pages as copied without an `fsync`. The next one fails to synchronize them,
  which marks them as clean, and SQLite ignores that error. The third succeeds without writing them again, and the log is reused.
- **Fix.** The bench checkpoints under the write lock, and interrupts the checkpoint before its first page if another connection would limit it.
  A store node's archive is checkpointed only when its last connection closes, which happens after each check.
- **Cost.** Other writers wait during a checkpoint. While another program keeps an archive open, its log grows, and each check rewrites it.
- **Tests.** `test_store_checkpoints_the_whole_log_or_nothing` and `test_archive_has_no_partial_checkpoint` in `tests/system/test_sqlite_log.py`.
