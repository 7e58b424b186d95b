# One liar that advertised no error ended the answers

**Fixed.** The bound held throughout.

- **Found by** the third model tester of the core, on the real daemon.
- **Showed as** no answers and no alarm when five exact servers advertised a root distance of 550 us, and a near one advertised 0 and was 600 us ahead.
- **Cause.** The estimate weighs servers by their advertised errors, so it followed the liar. The interval was under 1.5 ms wide, but one end was over 1 ms from the estimate.
- **Fix.** If an end of a proved bound is over 950 us from the estimate, the served time moves towards it, but only while f + 1 servers have an offset beyond it. Without that condition, the end
  that grows in a detour would drag an exact estimate with it. Neither the bound nor the estimator's state changes. The tester's cases now answer every read.
- **Cost.** If most paths are asymmetric, an exact estimate can move too, by up to 50 us where it had an answer before. In 500 swarm scenarios (seed 660913), availability rose from
  79.25% to 79.44%, and the share within 50 us stayed at 74.5%. With `route_floors = true` they went from 83.53% to 83.62%, and from 78.31% to 78.27%.
- **Tests.** `LieInsideTheBoundKeepsTheAnswers`; `EndThatGrowsInADetourDoesNotMoveTheEstimate` limits the rule.

The error that the liar caused has [its own fix](bug-precise-liars-steer-estimate.md).
