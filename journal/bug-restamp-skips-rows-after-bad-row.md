# `restamp` took a bad middle row for the last one

**Found by:** the model tester of the writer's and the merge's fixes.

**Symptom:** After an oversized row or an unclosed quote, all later rows were omitted.

**Cause:** The CSV reader reported no line terminator for a row whose end it had not found.

**Fix:** An oversized row, or a bad quote with any line break after it, refuses the input.

**Cost:** So does a last row that is torn in a multiline field, or followed by over 1 MiB of zeros.

**Test:** `test_refuses_a_bad_row_before_the_last`.
