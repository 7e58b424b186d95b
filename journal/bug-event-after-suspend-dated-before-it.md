# Events after a suspend were dated before it

**Found by:** a model tester of 0.6.0.

**Symptom:** Until the servers answered, events were 200 s early after a suspend or a reported freeze of that length.

**Cause:** The writer continued its last estimate on a clock that omits the suspend.

**Fix:** Events wait for the next estimate. The fallback adds the suspended time.
See [the writer's invariant](writer-files.md).

**Test:** `EventsAfterADiscontinuityWaitForTheNextEstimate`, `test_event_after_a_suspend_is_not_dated_before_it`.
