# The audit moved a correctly dated first outage

**Found by:** the second model tester of the audit's fixes.

**Symptom:** A default report graded the downtime after a first boot without servers as `unsynchronized`, and omitted that boot's dates.
`--to` alone at that boot's end was refused. The host still failed.

**Cause:** Records before a host's first estimate were moved to end at it, so that [a wrong system clock fails no other host](bug-unsynchronized-host-fails-fleet.md).
That was a regression where the clock was right.

**Fix:** No report moves those records, and `AuditSettings::moved_outage` is gone. The fleet's period starts at their dates, unless another host can pass
without them. Then they count only by their duration, and a defect of their host names the omitted dates. No host's verdict changes.

**Cost:** If every host fails anyway, a system clock that is far behind lengthens the period, as it does in the one-host report.

**Test:** `test_first_outage_with_a_correct_system_clock_keeps_its_date`, `test_period_can_end_with_the_first_outage`,
`test_first_outage_of_every_host_keeps_its_date` and `test_downtime_after_an_outage_before_the_fleet_period_is_a_gap`.
