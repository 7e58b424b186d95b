# `--duration` lets a downtime hide another fault (fixed)

- **Found by** the model tester of that design.
- **Shows as** a failed run that passes with a short `--duration`.
- **Cause.** A downtime keeps 5 s, so it could cover a counter jump, or last until the end of the run. The check compared only downtimes with each other.
- **Fix.** Scaling may not raise the number of occurrences and recoveries that a machine's downtimes hide: [scenario-scaling](scenario-scaling.md).
- **Test.** `ScenarioScalingTest.RefusesADowntimeThatHidesAnEventOrTheRecovery`.
