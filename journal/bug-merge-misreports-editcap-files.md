# Warnings about missing editcap files are absent or false (open)

**Found by:** the model tester who checked the fixes of the merge.

**Symptom:** Omitting `feed_00000_*`, the first file of `editcap -c`, gives no warning. With an earlier, shorter run in the
directory, a complete run gets "lacks 1 rotated file(s) between" if one file has an earlier date than its predecessor.

**Cause:** From reading the code: `check_capture_series` starts each dated run at 1, but editcap starts at 0. The file with the
earlier date joins the shorter run, so [`find_editcap_run`](bug-merge-splits-editcap-run.md) is not called.

**Fix:** None was attempted before the code freeze.

**Test:** The expected failures `test_reports_an_omitted_first_editcap_file` and
`test_editcap_file_with_an_earlier_date_does_not_join_a_shorter_run` in `test_merge_capture_runs.py`.
