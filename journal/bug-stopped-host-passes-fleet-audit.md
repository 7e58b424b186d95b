# A host that stopped recording passed the default fleet audit

**Found by:** the model tester of the audit's fixes.

**Symptom:** Two hosts lost power, and one rebooted without servers. The other passed a report of 55 s, of which it had recorded 20 s. `--from` inside the outage was an error, and an earlier violation hid the outage.

**Cause:** After [an earlier fix](bug-unsynchronized-host-fails-fleet.md), the last estimate of the stopped host ended the period. Only the rebooted host was audited beyond it, but the report named the longer period.

**Fix:** All hosts have the report's end. The dates of an outage are ignored only if the fleet's answers go on for its duration, so that its host fails anyway. The start has the same rule.

**Cost:** An outage that is dated outside the period appears as a gap.

**Open** if the hosts stopped further apart than the later outage lasts, as the model tester of this fix showed. The period then ends with the last answer,
so that host passes. The same histories come from a healthy host beside a misdated outage, and no other rule was tried. The expected failure is `test_host_that_stopped_last_fails_beside_a_later_outage`.

**Test:** `test_stopped_host_fails_beside_an_unsynchronized_one` and `test_outage_beyond_all_answers_also_fails_a_host_without_records`.
