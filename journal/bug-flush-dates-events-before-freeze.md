# A flush after a freeze dated its events before it

**Found by:** the model that fixed [the same fault for unflushed events](bug-event-after-suspend-dated-before-it.md).

**Symptom:** After a freeze of 200 s, flushed events were 200 s early. They had no interval.

**Cause:** Only the background conversion waited for the next estimate. No clock of the host counts a freeze.

**Fix:** A flush, a close, an exit and a fork wait too.

**Cost:** They can take until 5 s after the loss of the estimate, if events are buffered.

**Still open** once that time has passed, or the buffer is half full. The host then has the same clocks as after a freeze of any other length. Waiting longer would block an application for a whole outage of the servers.

**Tests:** `FlushAfterAFreezeWaitsForTheNextEstimate`. `EventOmitsAFreezeIfNoEstimateFollowsWithinTheTimeout` expects the open case.
