# A damaged oldest history file made a fleet audit pass a failed host

**Found by:** the model tester of the operator's tools.

**Symptom:** With an empty or zeroed oldest file, the default period covered the last 4 s of 323 s, and missed 37 s of violations in intact files.

**Cause:** The period came from the first 64 KiB of the oldest file and the ends of the newest two. Damage there, or an outage that only a wrong system clock dated, moved it.

**Fix:** The period comes from the whole history. An empty file before the newest is a defect. The size limit excuses missing time only if the oldest file starts with an intact block.

**Cost:** A fleet or HTML audit reads each history twice unless it has both `--from` and `--to`.

**Test:** `test_damaged_end_hides_no_violation`, `test_size_limit_does_not_excuse_a_damaged_oldest_file` and `test_long_misdated_outage_at_the_start_hides_no_violation`.
