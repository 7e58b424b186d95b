# A restarted `dumpcap` hid a missing file

**Status:** The fix was removed by [the checked merge](checked-merge.md), which checks only consecutive numbers. The merge now also warns if a file continues
no run, in the order of the first packets. The test is `test_other_run_of_dumpcap_does_not_hide_a_missing_file`.

**Found by:** the model tester of the clients.

**Symptom:** With two runs in one directory, a missing middle file was not reported, and complete inputs gave "may have
events twice".

**Cause:** Each run counts from 1, and the merge ignored the date in the name.

**Fix:** The inputs and the files beside them are split into runs, by the times of their first packets or else by their
names' dates. Each run is checked as a series.

**Cost:** A run of which no file is an input is not reported.

**Test:** `test_each_run_of_dumpcap_is_a_series` in `test_merge_captures.py`.
