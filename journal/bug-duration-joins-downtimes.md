# `--duration` stretches a freeze into a later reboot (fixed)

- **Found by** the model tester of that design.
- **Shows as** `passed` with `--duration 1m`, although the freeze alone fails.
- **Cause.** A downtime is not cut below 5 s, and only the occurrences of one event were checked for an overlap.
- **Fix.** All downtimes of a machine are checked: [scenario-scaling](scenario-scaling.md).
- **Test.** `RefusesADurationThatJoinsDowntimes`.
