# A merger whose merges block keeps its slices

- **Found by** the stream's model, once its jobs had durations.
- **Shows as** slices that wait for as long as the merger sends heartbeats. It was not reproduced with real processes.
- **Cause.** A takeover lowered the observer's own next slice below the peer's. That counted as the peer's progress, and ended the takeover.
- **Fix.** A peer is compared with the highest next slice that the observer has had. See [the invariant](stream-progress.md).
- **Test.** `StreamProgressTest.BlockedMergerWithHeartbeatsDelaysSlicesOnlyOnce`.
