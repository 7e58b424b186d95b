# A replaced store still stands for a member (fixed)

- **Found by** the model tester of that design.
- **Shows as** exit code 0 without an acknowledged run, with the old list after two replacements.
- **Cause.** Sets of one size had no order.
- **Fix.** Each replacement starts a generation: [store-membership](store-membership.md).
- **Test.** `test_replaced_store_is_no_member`.
