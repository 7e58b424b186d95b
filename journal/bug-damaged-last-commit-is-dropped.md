# Damage in a log's last commit is dropped silently (fixed)

- **Found by** the model tester of that design.
- **Shows as** `results repair` exiting with 0 without an acknowledged batch, after a kill.
- **Cause.** The first connection reset the index, which had the only evidence.
- **Fix.** The index is read first, and left unchanged: [store-checks](store-checks.md).
- **Test.** `test_damage_in_the_last_commit_is_reported_after_a_kill`.
