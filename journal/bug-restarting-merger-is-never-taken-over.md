# A merger that keeps restarting is never taken over (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** readers that wait while a merger with a full disk exits, and its unit restarts it every 2 s.
- **Cause.** `SliceScheduler::observe_peer` takes each new run for a heartbeat, and its `next_slice`, which is copied from the peers, for progress.
- **Fix.** None has been tried.
- **Test.** None: the symptom is a delay, which depends on the machine's load.
