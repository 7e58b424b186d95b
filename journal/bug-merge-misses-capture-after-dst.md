# Omitted last captures were not reported after local time went back

**Found by:** the model tester of the merge fixes.

**Symptom:** When daylight saving time ended during a run of `dumpcap`, a last file beside the inputs gave no warning.

**Cause:** A file that is no input was assigned to a run by the local time in its name, and so formed a run of its own.

**Fix:** The merge reads its first packet too. A run starts at the first packet of its first nonempty file.

**Cost:** One read of each omitted file of a `dumpcap` series.

**Test:** `test_reports_omitted_last_captures_after_daylight_saving_time` in `test_merge_captures.py`.
