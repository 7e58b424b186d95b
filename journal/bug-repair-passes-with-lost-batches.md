# A repair and a backup pass although batches are lost (partly open)

- **Found by** a model tester of 0.6.0.
- **Shows as** "Every store has 91 batches intact" of 108, after one PostgreSQL page read as zeros.
- **Cause.** Both visited only the keys that a store listed.
- **Fix.** Both fail on a gap in a start's sequence numbers. A lost end equals an interrupted run, which its score reports.
- **Open.** A zeroed page that had a whole run, or a run's end, leaves no gap, so a single PostgreSQL store still passes. An aborted transaction leaves empty pages too,
  so their number is no evidence. Several stores repair such a loss. That case has no test.
- **Test.** `test_gap_in_the_sequence_fails_the_repair_and_the_backup` in `test_results_membership.py`.
