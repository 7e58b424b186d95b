# A repair and a backup pass although batches are lost (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** "Every store has 91 batches intact" of 108, after one PostgreSQL page read as zeros.
- **Cause.** Both visited only the keys that a store listed.
- **Fix.** Both fail on a gap in a start's sequence numbers. A lost end equals an interrupted run, which its score reports.
- **Test.** `test_gap_in_the_sequence_fails_the_repair_and_the_backup` in `test_results_membership.py`.
