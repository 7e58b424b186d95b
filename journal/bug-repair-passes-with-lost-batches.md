# A repair and a backup pass although batches are lost

- **Found by** a model tester of 0.6.0.
- **Shows as** "Every store has 91 batches intact" of 108, after one PostgreSQL page read as zeros.
- **Cause.** Both visited only the keys that a store listed, and PostgreSQL takes a zeroed page for an unused one.
- **First fix.** Both fail on a gap in a start's sequence numbers. A page that had a whole run, or a run's end, leaves no gap.
- **Fix.** No page holds the only evidence of a batch. Each commit also raises its start's row in `curlew_starts`, and every read takes that key for a stored one.
  A table that has vanished from the catalog shows by its row type. The first writer and each repair add the rows for the runs of 0.6.0.
- **Regression.** A model tester found that the new table locked out every role but its owner. It now gets the rights of `curlew_batches`, and a role that cannot create or use it goes without.
- **Rejected.** Counting empty pages: an aborted transaction leaves them too. The primary key as the second copy: a scan marks the entries of a zeroed page as dead.
  Rows in `curlew_run_stores`, which need no new table: every waiting shard scans that table four times a second.
- **Not covered.** A single store whose whole disk is an older one equals the store of that time. So does one that loses both pages.
- **Tests.** `test_gap_in_the_sequence_fails_the_repair_and_the_backup` in `test_results_membership.py`, and the tests of a single store in `test_results_damage.py`.
