# Slices stay complete after a rollback is detected late (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** 200 lost events in complete slices, after a merger had run alone and its peer had then reported the rollback.
- **Cause.** A rejection affected only later listings, and no slice recorded which listing had completed it.
- **Fix.** A slice that rests on a listing from after the rollback gets a gap: [stream-rollback](stream-rollback.md#evidence-that-arrives-late).
- **Test.** `test_slices_that_were_completed_after_a_rollback_get_a_gap_once_it_is_detected`.
