# Any delivery ends the report of a lost majority (fixed)

- **Found by** the model tester of that design.
- **Shows as** exit code 0 for good, after the outbox of an unrelated run was delivered.
- **Cause.** No delivery can show that it has everything that was lost.
- **Fix.** Only `results repair --accept-loss` ends it.
- **Test.** `test_loss_of_a_majority_is_reported_until_it_is_accepted`.
