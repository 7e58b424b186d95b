# Any store with tables stands for a missing member (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** `list`, `show` and `repair` exiting with 0 without a failed run, if the backup is named in place of its only store.
- **Cause.** Only the number of stores was compared, and names only for empty stores.
- **Fix.** Joining is explicit: [store-membership](store-membership.md).
- **Test.** `test_store_that_has_not_joined_replaces_no_member` in `test_results_membership.py`.
