# A lost majority passed if the survivor had never seen one of its stores (fixed)

- **Found by** the model tester of that design.
- **Shows as** `results list`, a repair and a backup exiting with 0 without an acknowledged run.
- **Cause.** Only a known identifier proved a loss.
- **Fix.** Beside one proved loss, each empty member counts: [store-membership](store-membership.md).
- **Test.** `test_lost_majority_includes_a_store_that_the_survivor_never_saw`.
