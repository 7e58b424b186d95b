# A long merge causes a false takeover

- **Found by** a model tester of 0.6.0.
- **Shows as** healthy mergers that merge each other's slices in a backlog, which slows their own.
- **Cause.** `SliceScheduler::update_availability` counts only a stored slice as progress, and its limit does not grow with the length of a merge.
- **Fix.** Written output counts as progress, and the limit grows with the observer's own jobs. See [the invariant](stream-progress.md).
- **Test.** `StreamProgressTest.LongMergesCauseNoTakeover`.
