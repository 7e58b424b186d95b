# `--duration` drops the occurrences of a repeated event (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** `passed` for a scenario that fails, if the event's first occurrence is in the warmup.
- **Cause.** Such an event was not scaled, so its scored occurrences fell after the end.
- **Fix.** It is split at the end of the warmup: [scenario-scaling](scenario-scaling.md).
- **Test.** `KeepsEachOccurrenceAtItsRelativeTime`.
