# Any delivery made a retired store a member again (fixed)

- **Found by** the model tester of that design.
- **Shows as** a complete read from the old list of stores, without the later runs.
- **Cause.** `deliver` admitted every target that had tables.
- **Fix.** It admits only its sources: [store-membership](store-membership.md).
- **Test.** `test_replaced_store_is_no_member`.
