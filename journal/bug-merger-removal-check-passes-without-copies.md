# The check for a merger's removal passes while it has the only copy (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** `queued_slices` at 0 although a slice could not be copied, or had `--copies 1`.
- **Cause.** The metric omitted running and retried slices, and nothing compared the numbers of mergers and copies.
- **Fix.** It counts them, and removing `--copies` mergers at once is refused: [stream-retention](stream-retention.md).
- **Test.** `SliceCountsAsQueuedWhileItRunsOrAwaitsItsRetry` and `test_removal_of_a_merger_with_the_only_copies_is_refused`.
