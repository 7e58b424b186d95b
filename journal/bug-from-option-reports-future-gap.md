# With `--from`, a recovered host failed for a gap in the future

**Found by:** the model tester of the audit's fixes.

**Symptom:** The servers were 600 s ahead for 6 s. A fleet audit from after the recovery reported a gap of 573 s. `--to` had the same fault.

**Cause:** The host was audited up to the latest date of any record, including those written before `--from`.

**Fix:** With either option, its period extends only to its first or last written record and its uncontradicted answers.

**Test:** `test_misdated_answers_count_only_if_written_in_the_period`.
