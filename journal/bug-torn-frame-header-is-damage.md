# A torn frame header counts as a damaged commit (fixed)

- **Found by** the model tester of that design.
- **Shows as** a store that takes no more runs after a power loss, before any release had this bug.
- **Cause.** A header in two sectors can have an old commit field and a new checksum.
- **Fix.** Such a field does not count: [store-checks](store-checks.md).
- **Test.** `test_torn_frame_header_is_no_commit`.
