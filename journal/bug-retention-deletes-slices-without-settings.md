# A merger without its settings deletes slices that are minutes old (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** the loss of all but the current group of slices, 2 s after a start with `--retention 7d` and without `settings`.
- **Cause.** The stream then started now, and the retention deleted everything before its start.
- **Fix.** Only age deletes, and the stored slices give the start: [stream-retention](stream-retention.md).
- **Test.** `test_stream_without_its_settings_keeps_its_start_and_its_slices` and `RetentionDeletesOnlyOldSlicesWhateverTheClock`.
