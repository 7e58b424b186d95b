# `source_missing_seconds` counts complete slices

- **Found by** a model tester of 0.6.0.
- **Shows as** `CurlewStreamSourceMissing` after an outage of seconds, if the host once had a late change or a new index, and a peer restarts meanwhile.
- **Cause.** A check of an old, complete slice lists the source again. If that fails, the slice counts as waiting.
- **Fix.** Such a slice is kept apart, and is checked again when the source answers. See [the invariant](stream-progress.md).
- **Test.** `SliceSchedulerSourceTest.CompleteSliceIsCheckedAgainButDoesNotWaitForAnUnreachableSource`.
