# The merge did not warn of an omitted file from `editcap`

**Found by:** the model tester who checked the fixes of the audit.

**Symptom:** The last file's first packet was 200 ms early and in the previous second. Its omission gave no warning.

**Cause:** `editcap` takes the date in a name from the first packet, so both preceded the run, and the file formed its own.

**Fix:** A file that fits no run joins one that counts from 0, as only those of `editcap` do, if their first packets are less than
1 s apart.

**Test:** `test_editcap_file_with_an_earlier_date_stays_in_its_run` in `test_merge_capture_runs.py`.
