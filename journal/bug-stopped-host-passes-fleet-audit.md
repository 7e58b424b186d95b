# A host that stopped recording passed the default fleet audit

**Status:** Closed: the audit infers no period; see [the redesign](audit-evidence.md). The rest describes 0.5.0.

**Found by:** the model tester of the audit's fixes.

**Symptom:** Two hosts lost power, and one rebooted without servers. The other passed a report of 55 s, of which it had recorded 20 s. `--from` inside the outage was an error, and an earlier violation hid the outage.

**Cause:** After [an earlier fix](bug-unsynchronized-host-fails-fleet.md), the last estimate of the stopped host ended the period. Only the rebooted host was audited beyond it, but the report named the longer period.

**First fix:** The dates of an outage were ignored only if the fleet's answers went on for its duration. A host still passed if the hosts had stopped
further apart than that, beside a host that never synchronized, or beside one whose servers later stepped back.

**Fix:** One rule replaces the special cases. The period runs from the first record of any host to the last, whatever their grades, and lasts as long as
the longest history. A host must pass in it, and have no gap or contradicted time in its own records.

**Cost:** A healthy host beside a misdated outage leaves the same histories as a stopped host beside a correctly dated one, so [it now fails](bug-contradicted-time-fails-fleet.md).
In 1,500 random fleets with stops, outages, steps and wrong system clocks, 0 of 1,668 faulty hosts pass instead of 11, and 85 of 1,141 healthy hosts fail instead of 55.

**Open** if the only later records are a shorter history that never synchronized, which [counts only by its duration](bug-unsynchronized-host-fails-fleet.md).
Its dates equal those of a system clock that is ahead, and trusting them failed every healthy host. That host fails, so the exit code is right.
The expected failure is `test_stopped_host_fails_beside_a_shorter_unsynchronized_history`.

**Test:** `test_host_that_stopped_last_fails_beside_a_later_outage`, the `test_stopped_host_fails_*` tests and `test_gap_outside_the_shared_period_fails_only_its_host`.
