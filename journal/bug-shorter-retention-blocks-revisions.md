# A merger with a shorter retention blocks its peer's revisions (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** old slices that stay sealed without a host that has returned, on the merger with the longer `--retention`. Their readers wait for ever.
- **Cause.** `SliceScheduler::get_rank` leaves a slice to its owner even if that peer has already expired it.
- **Fix.** None has been tried.
- **Test.** None. One with a retention of 2 s showed the bug, but on an overloaded core the slices did not expire within a minute, for an unknown reason.
