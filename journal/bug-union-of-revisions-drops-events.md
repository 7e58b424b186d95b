# The union of two revisions drops stored events (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** 200 of 210 events in a complete slice, on every merger.
- **Cause.** A file came from the revision with more bytes, although that had skipped a damaged block.
- **Fix.** It comes from the one with the first byte that the other lacks, and the rest is fetched again: [stream-lattice](stream-lattice.md).
- **Test.** `test_union_with_a_revision_that_skipped_a_damaged_block_has_every_event`, `UnionKeepsTheLostBlockAndFetchesTheOtherOneAgain` and `ManifestLatticeTest`.
