# `restamp` ignored damage that hid a step

**Found by:** a model tester of the audit's first fixes.

**Symptom:** With the end of a history zeroed, the audit failed, but `restamp` gave an interval that was 200 ms wrong and exited with 0.

**Cause:** Only the audit asked which times the damage puts in doubt.

**Fix:** The index that `restamp` and `merge` share counts those times as contradicted. One damaged end of a boot thus makes all earlier rows `unknown`, until an intact copy replaces the file. See [the invariant](audit-positive-evidence.md).

**Test:** `test_restamp_refuses_times_before_a_damaged_end_of_a_boot` and `FleetModelTest`.
