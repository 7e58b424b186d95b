# A restore enlarges the log, and delays a failover that follows at once

**Closed** by [the majority store](majority-store.md). There is no archive and no failover: `test_commits_need_two_stores_and_the_others_catch_up_during_the_run` in `tests/system/test_results_majority.py`.

- **Found by** the model tester of the store's fixes.
- **Shows as** up to 2.8 GiB in one node's directory, and 105 s without commits, when the primary is killed after a restore of 360 MiB.
  Before [the archives](bug-store-running-primary-damage.md), the figures were 1.3 GiB and 35 s. No batch is lost.
- **Cause.** Row messages are uncompressed hexadecimal text. A node must archive its whole log before a copy replaces it.
- **Attempt.** The node [no longer discards copies](bug-store-locked-archive.md) meanwhile, but it still waits for the backlog. The manual now has the disk size.
  Smaller messages were not built: PostgreSQL has no SQL function that compresses a value, and binary messages would only halve them.
- **Test.** The expected failure `test_log_of_a_compressible_batch_is_smaller_than_its_payload` in `tests/system/test_postgres_archive.py`.
