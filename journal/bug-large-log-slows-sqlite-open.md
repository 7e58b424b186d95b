# A large SQLite log slows each new writer

- **Found by** the model tester of the store's fixes.
- **Shows as** 1 GB of writes in 4.2 s for 16 small runs, in place of 11 MB in 1.5 s, after a long read has grown the log to 60 MB. Nothing is lost.
- **Cause.** Since 4bd22d7c, each writer rewrites the whole log, which kept its size while any connection was open.
- **Fix.** `PRAGMA journal_size_limit` truncates it to 8 MiB at the first commit after the checkpoint. While the read lasts, the log is needed, and each writer still rewrites it.
- **Test.** `test_log_shrinks_after_a_long_read` in `test_sqlite_log.py`.
