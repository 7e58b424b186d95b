# A merger exits at `--to` without its copies (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** exit code 0 on both mergers, with one copy of 300 of 1,200 events.
- **Cause.** A peer counted as finished once it had sealed its slices.
- **Fix.** The status has the first pending slice, which must be past the end: [stream-retention](stream-retention.md).
- **Test.** `MergerIsNotFinishedWhileAPeerStillRevisesSlices`.
