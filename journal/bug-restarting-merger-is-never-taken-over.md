# A merger that keeps restarting is never taken over

- **Found by** a model tester of 0.6.0.
- **Shows as** readers that wait while a merger with a full disk exits, and its unit restarts it every 2 s.
- **Cause.** `SliceScheduler::observe_peer` takes each new run for a heartbeat, and its `next_slice`, which is copied from the peers, for progress.
- **Fix.** A restarted peer's heartbeats count only once it has stored a revision. See [the invariant](stream-progress.md).
- **Test.** `StreamProgressTest.MergerInACrashLoopOwnsNoSlice`.
