# `restamp` converted the counters of a boot that the history lacked

**Found by:** the model tester of the clients.

**Symptom:** With one boot left in the history, rows of an earlier boot converted a day wrong, with exit code 0, although each had a `boot_id`.

**Cause:** `restamp` only carried that column.

**Fix:** Without `--boot-id`, the first kernel boot identifier in the column selects the boot. Rows that name another are `unknown`.
Counters without a named boot still count as those of the history's only boot.

**Cost:** With that column, the history is indexed after the input is read, not at the same time.

**Test:** `test_converts_no_row_of_another_boot` in `test_restamp_csv_rows.py`.
