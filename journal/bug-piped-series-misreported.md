# The merge misreported the missing files of a piped series

**Found by:** the model tester of the writer and merge fixes, as a lead.

**Symptom:** A missing middle file gave no warning, and a last file under 1 KiB gave a false one.

**Cause:** The series was checked before the merge, when only the numbers of short pipes were known.

**Fix:** If an input is a longer pipe, the series is checked after the merge, with the identifiers of all end records.

**Cost:** None.

**Test:** `test_reports_exactly_the_missing_files_of_a_series` in `test_merge_pipes.py`.
