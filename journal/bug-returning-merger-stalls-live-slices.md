# A merger that returns from a long outage stalls the live slices

- **Found by** a model tester of 0.6.0.
- **Shows as** readers that get nothing until it has copied its backlog. It was paused, or restarted while a dead peer's old status is still served.
- **Cause.** `SliceScheduler::update_availability` counts a peer as available whenever its `next_slice` rises, however far behind it is.
- **Fix.** A peer is available again only once it has caught up. It skips the slices that a live peer has taken over. See [the invariant](stream-progress.md).
- **Test.** `StreamProgressTest.MergerThatReturnsFromALongOutageDelaysNoLiveSlice`.
