# A series that is archived at a restart has two sources (open)

**Found by:** the model tester who checked the fixes of the merge.

**Symptom:** With all files of the first writer in `archive/` and all of the restarted writer in `live/`, the merge gives two
sources and a false "lacks the events of 2 rotated file(s) before this file". No event is lost.

**Cause:** From reading the code: the halves share neither a writer identifier nor a directory, so the
[fix for restarted series](bug-merge-splits-restarted-series.md) does not join them.

**Fix:** None was attempted before the code freeze. An earlier guess from the host, name and number
[joined different writers](bug-merge-joins-another-writer.md).

**Test:** The expected failure `test_series_archived_at_a_restart_has_one_source` in `test_merge_open_files.py`.
