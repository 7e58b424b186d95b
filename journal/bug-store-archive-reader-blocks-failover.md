# An open read of a node's archive stops commits after a failover

- **Found by** the model tester of the store's repairs.
- **Shows as** no acknowledgement until an operator's `sqlite3` ends its transaction. The log does not name the archive. No batch is lost.
- **Cause.** The archive has a rollback journal, so a reader blocks each commit, and the wait of up to 24 hours is silent.
- **Fix.** The archive is in WAL mode, still with `synchronous=EXTRA`. A node converts an existing file when it opens it.
  A wait for a writer, or for a reader of a file that is not converted yet, logs the file's name every 10 s.
- **Cost.** An archive that you move must keep its `-wal` file, which grows while a reader's transaction lasts.
- **Tests.** `test_reader_of_an_archive_does_not_block_a_failover` in `tests/system/test_postgres_standbys.py`, and `test_postgres_archive_file.py`.
