# A CSV file with semicolons was reported as lacking its columns

**Found by:** the model tester of the clients.

**Symptom:** `restamp` and `merge` said that a column was missing, although the header had it.

**Cause:** The header was one field.

**Fix:** The message names the separator, and says to save the file with commas.

**Cost:** None.

**Test:** `test_names_a_separator_other_than_the_comma` in `test_restamp_captures.py`.
