# A long merge causes a false takeover (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** healthy mergers that merge each other's slices in a backlog, which slows their own.
- **Cause.** `SliceScheduler::update_availability` counts only a stored slice as progress, and its limit does not grow with the length of a merge.
- **Fix.** None has been tried.
- **Test.** None: the symptom is a delay, which depends on the machine's load.
