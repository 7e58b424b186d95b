# One host's contradicted answers failed every healthy host

**Status:** Closed: the audit infers no period; see [the redesign](audit-evidence.md). The rest describes 0.5.0.

**Found by:** the model tester of the audit's fixes.

**Symptom:** One host's servers were 900 s ahead for 10 s. The default fleet period ended 880 s in the future.

**Cause:** The period included every record that an estimate dated.

**Fix:** Only uncontradicted answers and the first and last record of each history [set the period](bug-stopped-host-passes-fleet-audit.md).

**Open** if one of those is misdated by over 12 s, unless it [precedes the first estimate](bug-unsynchronized-host-fails-fleet.md). These two fleets write the same histories:

| | Host A records 0 to 300 s, and then | Host B's last boot has no servers, and is dated 350 to 450 s |
| --- | --- | --- |
| 1 | Is copied | By a system clock that is 150 s ahead |
| 2 | Stops | Correctly |

Wrong answers after a step forward likewise match a freeze. A rule that passed A in the first fleet passed it in the second, so A now fails in both.
B fails anyway, so the exit code is the same. The auditing machine's clock could exclude dates in the future, but one that is behind would pass a stopped host.
`--from` and `--to` avoid it.

The expected failure `test_outage_fails_only_its_host[200-150]` and the passing `test_host_that_stopped_last_fails_beside_a_later_outage` are these two
fleets with other durations, and require opposite verdicts for A.

**Test:** `test_contradicted_answers_fail_only_their_host`, `test_step_back_fails_only_its_host`, and the expected failures marked `MISDATED_END` in `test_fleet_period.py`.
