# Warnings about missing editcap files are absent or false

**Found by:** the model tester who checked the fixes of the merge.

**Symptom:** Omitting `feed_00000_*`, the first file of `editcap -c`, gives no warning. With an earlier, shorter run in the
directory, a complete run gets "lacks 1 rotated file(s) between" if one file has an earlier date than its predecessor.

**Cause:** `check_capture_series` starts each dated run at 1, but editcap starts at 0. The file with the
earlier date joins the shorter run, so [`find_editcap_run`](bug-merge-splits-editcap-run.md) is not called.

**Fix:** A run starts at 0 if its directory has that file. A file whose first packet is less than 1 s before an editcap run's
continues that run if it has the next number, and no other file with that number started after the run.

**Cost:** The second file of a run is taken for that of a run of one file which starts less than 1 s later. If the first editcap
file was deleted, the rest has the names of a complete dumpcap run, and gives no warning.

**Test:** `test_reports_an_omitted_first_editcap_file` and
`test_editcap_file_with_an_earlier_date_does_not_join_a_shorter_run` in `test_merge_capture_runs.py`.
