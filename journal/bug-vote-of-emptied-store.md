# The commit of a store that has since been emptied counts toward a majority (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** a run that is acknowledged with one copy, and whose outbox is deleted.
- **Cause.** A commit counted until its connection failed, and an idle connection never fails.
- **Fix.** A majority confirms each batch after its latest commit: [store-checks](store-checks.md).
- **Test.** `test_commit_that_a_store_has_lost_acknowledges_nothing`.
