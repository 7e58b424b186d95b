# Tolerated liars set the baseline rate

**Found by:** the model tester of the core, in a replay.

**Symptom:** Two drifting liars beside one or two reachable honest servers set the baseline to their own slope, such as
1,000 ppm, and it was saved. An error below 3 ppm outlasted a restart with six honest servers by over 20 minutes.
In 253 simulated runs with two liars, no interval or rate bound was wrong, and answers resumed within a second of the
honest servers' return.

**Cause:** `update_baseline` took the winner of a vote among the paths that had exchanges, without a quorum.

**Fix:** A new baseline needs f + 1 paths that agree with it within their errors and 0.3 ppm. In the first minute those
errors are still a few ppm, but a baseline with so short a span does not steer the local clock.

**Not changed:** Liars that are half of the reachable servers can move the local rate, which is saved, inside the bound.
It recovered within 5 minutes of the honest servers' return. More than f liars can set any baseline. After a restart,
one that is less than 3 ppm wrong stays until the new one has half its span.

**Test:** `BaselineLiarTest.ToleratedLiarsDoNotSetTheBaselineAtAColdStart`.
