# One empty database under two URLs counts as two stores (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** "Every store has 18 batches intact" with two copies of three.
- **Cause.** Identifiers were compared before the repair created them.
- **Fix.** They are compared before each write.
- **Test.** `test_empty_database_under_two_names_is_one_store` in `test_results_membership.py`.
