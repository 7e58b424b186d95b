# Renaming a running host leaves a false gap (fixed)

- **Found by** a model tester of the fixes after 0.6.0.
- **Shows as** one slice with a permanent gap of the old name, after a rolling restart.
- **Cause.** One interval stood for all events after the `to`, and so included a slice of a merger that no longer read that name.
- **Fix.** The table has the exact slices, and a retired name is not read after its `to`: [stream-membership](stream-membership.md).
- **Test.** `SliceBetweenTwoOverrunsIsNotExpected`.
