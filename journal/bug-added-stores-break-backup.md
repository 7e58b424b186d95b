# The first store does not learn of added ones (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** a backup of all three that exits with 2, and a read of the first alone that exits with 0 without a later run.
- **Cause.** Membership was written only beside a batch.
- **Fix.** A repair writes it to every member: [store-membership](store-membership.md).
- **Test.** `test_first_store_learns_of_the_added_ones` in `test_results_membership.py`.
