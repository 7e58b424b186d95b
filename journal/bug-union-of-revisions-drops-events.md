# The union of two revisions drops stored events (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** 200 of 210 events in a complete slice, on every merger.
- **Cause.** A file came from the revision with more bytes, although that had skipped a damaged block.
- **Fix.** It comes from the one with the first byte that the other lacks, and the rest is fetched again: [stream-lattice](stream-lattice.md).
- **Test.** `UnionKeepsTheLostBlockAndFetchesTheOtherOneAgain` and `ManifestLatticeTest`.
