# A repair erases the evidence of a lost run (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** a second `results list` that exits with 0 after two of three stores were emptied.
- **Cause.** Emptiness was the only evidence, and the first read filled the stores.
- **Fix.** The doubt is stored first: [store-membership](store-membership.md).
- **Test.** `test_loss_of_a_majority_is_reported_until_it_is_accepted` in `test_results_membership.py`.
