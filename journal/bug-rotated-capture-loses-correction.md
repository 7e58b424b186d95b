# A rotated capture after the end of the history was merged at its system times

**Found by:** the model tester of the clients.

**Symptom:** With a system clock 3 s behind, all 15 unsynchronized packets of the second file were output among the packets of the
first.

**Cause:** Each file's correction started at 0, and the search for one went only forward.

**Fix:** If no time from the first packet on converts, the reader starts with the correction of the last earlier clock sample that
does.

**Cost:** Such a file can load up to 64 earlier windows of its host's history, once for each window; periods without records are
skipped. If no sample in them converts, the correction is still 0.

**Test:** `test_rotated_file_after_the_history_has_the_last_correction` in `test_merge_captures.py`.
