# One host's contradicted answers failed every healthy host

**Found by:** the model tester of the audit's fixes.

**Symptom:** One host's servers were 900 s ahead for 10 s. The default fleet period ended 880 s in the future.

**Cause:** The period included every record that an estimate dated.

**Fix:** Only uncontradicted answers are reliable dates. Other records count only at the ends of a history, under [the rule for outages](bug-stopped-host-passes-fleet-audit.md).

**Open** for wrong answers that nothing contradicts, such as those after a step forward that is not yet undone, and for a misdated outage within 12 s of the fleet's first or last answer. A freeze or a downtime of that host, beside hosts that stopped recording, leaves the same histories, so the other hosts fail. `--from` and `--to` avoid it.

**Test:** `test_contradicted_answers_fail_only_their_host`, `test_step_back_fails_only_its_host`, and the expected failure `test_uncontradicted_wrong_end_fails_only_its_host`.
