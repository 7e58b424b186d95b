# A clock that is ahead at a merger's first start defeats the retention's guard (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** waiting readers, and the loss of every slice when the clock was next ahead.
- **Cause.** The highest watermark started at the first slice, which came from the clock, and never fell.
- **Fix.** Only the sources' current watermarks count, and the first slice comes from a peer or from them: [stream-retention](stream-retention.md).
- **Test.** `NeitherTheFirstSliceNorOneFutureWatermarkExpiresASlice` and `RetentionDeletesOnlyOldSlicesWhateverTheClock`.
