# `restamp` of a killed program's CSV gave a truncated field, or no row

**Found by:** the model tester of the clients.

**Symptom:** Of 25 files, 9 gave a truncated `order_id` without a message, and 14 gave only an error.

**Cause:** The [check for a truncation](bug-restamp-converts-torn-value.md) needed the value column to be the last, and followed the
check of the field count.

**Fix:** A last row without a line break is left out and named, with exit code 1, if it lacks a field or a closing quote, ends in zero
bytes, or ends in a carried field that is shorter than 16 preceding ones of equal width.

**Cost:** Such a row is also left out if it was complete. A field of variable width shows no truncation, so its row is kept, with a warning.

**Test:** `test_converts_the_rows_before_any_truncation` in `test_restamp_csv_rows.py`.
