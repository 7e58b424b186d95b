# A merger with a shorter retention blocks its peer's revisions

- **Found by** a model tester of 0.6.0.
- **Shows as** old slices that stay sealed without a host that has returned, on the merger with the longer `--retention`. Their readers wait for ever.
- **Cause.** `SliceScheduler::get_rank` leaves a slice to its owner even if that peer has already expired it.
- **Fix.** A peer with a shorter retention has no rank before its first slice. See [the invariant](stream-progress.md).
- **Test.** `SliceSchedulerRetentionTest.MergerOwnsTheSlicesThatAPeerWithAShorterRetentionHasLetExpire`.
