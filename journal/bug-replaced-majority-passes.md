# A majority could be replaced under new names without a warning (fixed)

- **Found by** the model tester of that design.
- **Shows as** a complete read after two of three stores were restored from a backup.
- **Cause.** A new generation did not count the members that it replaced.
- **Fix.** Replacing a majority counts as its loss: [store-membership](store-membership.md).
- **Test.** `test_majority_that_is_replaced_under_new_names_is_reported`.
