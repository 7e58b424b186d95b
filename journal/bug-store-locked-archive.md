# A node discards intact copies while its archive is locked

- **Found by** the model tester of the store's fixes.
- **Showed as** "the copy is unreadable: database is locked", four times in a failover after a restore.
- **Cause.** The thread that archives the log holds the lock for its whole backlog, and the check of a copy waited only 10 s.
- **Fix.** The check of a copy and the reader of the log wait for the lock. [The backlog still delays the failover](bug-store-archive-backlog.md).
- **Test.** `test_locked_archive_discards_no_copy` in `tests/system/test_postgres_archive.py`.
