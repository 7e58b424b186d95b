# A restarted merger announces expired slices (fixed)

- **Found by** a model tester of 0.6.0 and its fixes.
- **Shows as** exit code 2 of a reader that started in the next 5 s, with `--from` and `--retention` on the merger.
- **Cause.** Each start lowered the first slice to `--from`, and the retention raised it only after the sources' first answers.
- **Fix.** Only a changed `--from` lowers it: [stream-retention](stream-retention.md).
- **Test.** `OnlyAChangedFromLowersTheStoredFirstSlice`.
