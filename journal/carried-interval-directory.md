# The carried interval is one implementation of an interface

**Problem.** The carried interval was a member of the point estimator. It ran, and was saved, with `route_floors = false` too, and the proved bound read that setting. A second design could not stand beside it.

**Chosen.** `DetourBound` selects the bound to serve from the proved one and the estimate. Only `FeedForwardEstimator` reads the setting, and it holds no `DetourBound` without it. `src/estimator/carried/` implements it, with the vote on
what the stored blocks support, which only its corrections need. It follows the local clock as a `ClockListener`. The point estimator saves the listener's state as sized bytes, because that state is relative to the clock.

| Option | Rejected because |
| --- | --- |
| Poll the point estimator after each exchange | The start of tracking closes many blocks in one call, and the interval reads each while it is open. |
| A decorator around the whole estimator | It would need its own local clock, and so give other results. |
| Its state after the bound's record | A save may close the first block of a copy of the clock, and the interval must see that block too. |

**Results are the same.** Before and after, 14 swarm scenarios (`--seed 7105 --hosts 2`) have the same mean availability and `within_target` to 16 digits: by default, with `--route-floors`, and with that and `--declare 0.94`.
No rule was added.

**One difference follows from the goal.** A host that turns `route_floors` on has no earlier carried state. If it does so behind a detour, it answers only after the next proof.
