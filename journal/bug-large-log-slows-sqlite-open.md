# A large SQLite log slows each new writer

**Open.** No fix was tried, and it has no expected failure.

- **Found by** the model tester of the store's fixes.
- **Shows as** 1 GB of writes in 4.2 s for 16 small runs, in place of 11 MB in 1.5 s, after a long read has grown the log to 60 MB. Nothing is lost.
- **Cause.** Since 4bd22d7c, each writer rewrites the whole log, which keeps its size while any connection is open. `PRAGMA journal_size_limit` may help.
