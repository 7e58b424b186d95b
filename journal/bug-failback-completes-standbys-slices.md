# A host that returned completed its replacement's slices (fixed)

- **Found by** the model tester of that design.
- **Shows as** `follow` exiting with 0 without any event of a standby that no merger had read.
- **Cause.** An index proved every time after the first slice that it had completed, also another host's lifetime.
- **Fix.** It proves only the lifetime of that first slice, and the current one: [stream-membership](stream-membership.md). Unread slices of a host's second lifetime get a gap once it has a third.
- **Test.** `test_host_that_returns_completes_no_slice_of_its_replacement`.
