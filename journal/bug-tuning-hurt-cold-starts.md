# Tuning made cold starts beside two near liars less accurate

- **Found by** the independent check of release 0.4.0.
- **Showed as** 12% of the reads within 50 us, against 23% in 0.3.0, on hosts with latency in one direction. The bound held.
- **Cause.** The tuner's scenarios had no such host, and it raised `hidden_queue_factor` and `error_share`. Both make one-sided jitter count against the honest, distant paths.
- **Fix.** They are back at 8.3 and 0.34, and `scenarios/cold-start-one-sided.toml` is there for the next tuning.
- **Test.** `TwoNearLiarsAndOneSidedJitterCostFewAnswers`. The independent check's own figure was not measured again.

Share within 50 us (%), with seed 4 and `--route-floors`:

| Scenario | Hosts | 0.4.0 | `hidden_queue_factor` alone | Both |
| --- | --- | --- | --- | --- |
| `cold-start-one-sided` | 600 | 98.83 | 99.23 | 99.51 |
| The same with a queue of 120 us | 600 | 91.36 | 92.27 | 92.80 |
| `default-site-reroute-step` | 60 | 92.85 | 93.00 | 94.55 |
| `default-site`, which is the cost | 45 | 99.75 | 99.58 | 99.43 |
| `busy-queues` | 45 | 98.97 | 98.98 | 99.05 |
| `storm-realistic` | 18 | 100 | 100 | 100 |
