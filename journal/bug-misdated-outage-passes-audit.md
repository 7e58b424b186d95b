# A boot that never synchronized did not fail the default audit

**Found by:** the model developer of the audit, by reading.

**Symptom:** The last boot had no estimate for 100 s, and its system clock was 150 s behind. The host passed. So did one whose first boot was dated inside later records.

**Cause:** The system clock dated the boot inside other records, which take precedence, so the default period did not include it.

**Fix:** Such a boot begins no earlier than the last estimate plus the recorded time since. Before the first estimate, the default period
includes the duration of the earlier records.

**Cost:** If the last estimate was ahead, the outage is dated as far ahead.

**Test:** `test_last_outage_follows_the_earlier_records` and `test_first_outage_that_is_dated_inside_later_records_fails`.
