# A third-level merge had two `input_source` columns

**Found by:** the model tester of the clients, as a lead.

**Symptom:** A reader that selects columns by name saw only one of them. The same held for `input_uncertain`.

**Cause:** The input's `source` was renamed without a check for the new name.

**Fix:** A column whose name is taken also gets the prefix `input_`.

**Cost:** None.

**Test:** `test_repeated_merges_have_unique_column_names` in `test_merge.py`.
