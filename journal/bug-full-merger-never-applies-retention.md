# A merger with a full disk never applies a shorter retention (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** an exit at each start, before anything was deleted.
- **Cause.** The start wrote three files, and the retention first ran after 2 s.
- **Fix.** The retention runs before the first job, and a failed write before it is repeated: [stream-retention](stream-retention.md).
- **Test.** `test_retention_runs_although_the_first_write_fails`.
