# `restamp` converted the truncated last value of a CSV file

**Found by:** a model tester, by reading the code.

**Symptom:** A counter that had lost its last digit got the time of a much earlier instant, with exit code 0.

**Cause:** A last line without a line break was read like any other.

**Fix:** If the file ends inside the value column, without a line break, and the value has fewer digits than the one
before, the row is left out and named, and the exit code is 1. The missing line break alone is no sign, because many
editors omit it.

**Cost:** None.

**Test:** `test_only_a_truncated_last_value_is_skipped` in `tests/system/test_restamp_steps.py`.
