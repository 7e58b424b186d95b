# A reader ignores a revision with a lower state, or one that has lost events (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** exit code 0 without a slice's late events after the slice got a gap. After the loss of a host's disk and the only copy, there was only a line on standard error.
- **Cause.** A successor needed at least the returned state and all the returned events.
- **Fix.** Every later change is returned, and a loss is a gap: [stream-readers](stream-readers.md).
- **Test.** `ReportsFurtherEventsAndAGapOfAReturnedSlice`, `RevisionOfAForgottenSliceNeedsAQuorum` and `test_reader_reports_further_events_of_a_slice_that_has_lost_others`.
