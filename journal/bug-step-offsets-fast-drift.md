# With route_floors, a step can offset drift that a queue hides

**Open** with `route_floors = true`. Default answers are not affected.

- **Found by** the directed traces of [the miss on a fabric](bug-carried-answer-misses-on-fabric.md), 20 of 2,000 of which are still wrong.
- **Shows as** carried answers up to 92 us outside, for a few seconds in the two traces below. One of the 2,000 has a wrong rate bound. It takes three events at once: the oscillator changes its rate,
  a queue cancels that in one direction, and the other direction steps or becomes noisy. That is inside the path assumption.
- **Cause.** The lowest delay of a block lags a ramp by up to a block. A step of about the size of the uncounted drift returns the delay to its counted level,
  so neither counts, and two blocks later the path rules the movement out.
- **Tried.** That file's last variant removes all but one miss, and loses the declared 50 us bound in 6% of `reroute`. Keeping hidden movement while a delay returns
  toward its level, and charging a step with the earlier ramp, took the last two families from 17 wrong traces to 11. It cost the recorded 2 ms queue 11 points and `default-site-reroute-step` 4.
- **Test.** Expected failure: `test_step_during_hidden_drift_leaves_no_wrong_carried_end` in `tests/system/test_search_bound.py`.
