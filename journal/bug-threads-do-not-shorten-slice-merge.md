# More threads did not shorten the merge of one slice

- **Found by** a model tester of 0.6.0.
- **Showed as** a slice of 200 sources that took as long on eight threads as on one, for twice the CPU time.
- **Cause.** A round with several tasks did not use the packed path, and one thread encoded all events.
- **Fix.** [Each segment is sorted, marked and encoded on its own thread](merge-segments.md). The busiest of eight threads now takes 0.22 s instead of 1.0.
- **Test.** `SliceMergeTest.SmallSegmentsEqualBatchMerge` and `DenseSliceTest` check the events. `benchmarks/merge_kernel` measures the time.
