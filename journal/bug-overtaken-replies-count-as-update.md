# Overtaken replies counted as an update from the server's reference

**Found by:** the model tester of the bound.

**Symptom:** A stalled link delivered two old replies of servers in holdover. `max_error` replaced their 400 us, and
proved answers were 167 us outside.

**Cause:** Each reply was compared with the one that arrived before it, also if that one was overtaken.

**Fix:** A root distance counts only if the server stamped it after the last counted one, or its request left after that
one arrived.

**Cost:** None.

**What failed:** By reasoning, the highest request index is not enough, because requests overtake each other too. The
highest timestamp alone would ignore a server after a backward step.

**Test:** `ServerErrorLimitTest.SeveralOvertakenRepliesAreNoUpdate` and `UpdateCountsAfterABackwardStepOfTheServer`.
