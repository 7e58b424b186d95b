# Readers and backups miss lost rows until the repair (open)

- **Found by** the model developer of [the archives](bug-store-running-primary-damage.md), from a tester's lead.
- **Shows as** an incomplete or unlisted run, or a `pg_dump` that succeeds without some batches, between the loss of a page on the primary and
  the next comparison. That took up to 12 s with a table of 377 MB. The cluster loses nothing, and the next backup has the batches.
- **Cause.** The primary cannot tell that it has lost rows, and a reader asks no other node.
- **No fix was built.** A reader would have to wait for a comparison that begins after its read, and learn whether that one found a loss.
  Waiting for an earlier comparison leaves the window open.
- **Test.** The expected failure `test_backup_before_the_repair_fails_or_has_every_batch` in `tests/system/test_postgres_archive.py`.
