# A merger that returns from a long outage stalls the live slices (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** readers that get nothing until it has copied its backlog. It was paused, or restarted while a dead peer's old status is still served.
- **Cause.** `SliceScheduler::update_availability` counts a peer as available whenever its `next_slice` rises, however far behind it is.
- **Fix.** None has been tried.
- **Test.** None: the symptom is a delay, which depends on the machine's load.
