# A lost majority is missed, or reported falsely (fixed)

- **Found by** the model tester of that design.
- **Shows as** exit code 0 if a run created the lost stores again while the survivor was down; a lasting false report after a set grew to five.
- **Cause.** The evidence was that a recorded name had no tables.
- **Fix.** It is a changed identifier: [store-membership](store-membership.md).
- **Test.** `test_majority_that_was_lost_while_the_survivor_was_down_is_reported` and `test_stores_that_are_added_while_down_are_no_lost_majority`.
