# Drift after a drained queue did not widen a carried end

- **Found by** the swarm with `--route-floors --declare 0.94 --seed 30011`, in scenario 6337.
- **Showed as** a wrong carried answer 89 s after a cold start inside TCP queues in both directions. With seeds 1 to 12, 18 of 48,000 hosts of that
  scenario had wrong answers. Both queues fill gradually and drain in one large step, so the case is inside the path assumption.
  Default answers were not affected.
- **Cause.** A path measures movement from the level that its `ChangeFilter` has counted. The replies' queue drained by 1.5 ms, which the filter
  took for noise, but the path adopted the tighter proof from the drained queue. The local clock followed the requests' queue,
  so its drift appeared only as a rise of the replies' delay. That delay stayed below the counted level, and showed no movement.
- **Fix.** A path that adopts a limit adds the distance by which its delay is below the counted level. Limit and movement then refer to the same level.
- **Tried and not kept.** Adding only the distance beyond the noise left a host wrong: a drain in the second block is itself the estimate of the noise.
- **Cost.** With `route_floors = true` and 40 hosts, the share of answered requests falls from 92.3% to 91.8% in `default-site-reroute-step`,
  from 96.0% to 95.8% in `idle-wakeups-reroute-step`, and by 0.06 points in `tcp-sawtooth-reroute-step`.
  On 100 hosts, `storm`, `reroute` and `reroute-colluders` have 100% within 50 us.
- **Test.** `scenarios/regressions/drift-undoes-uncounted-decrease.toml` in `swarm_test`. None of the 48,000 hosts has a wrong answer now.
