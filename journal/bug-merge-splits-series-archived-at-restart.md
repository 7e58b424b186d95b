# A series that is archived at a restart has two sources

**Status:** Fixed by stamp format 3, whose header names the series. It is a limit of older files.

**Found by:** the model tester who checked the fixes of the merge.

**Symptom:** With all files of the first writer in `archive/` and all of the restarted writer in `live/`, the merge gives two
sources and a false "lacks the events of 2 rotated file(s) before this file". No event is lost.

**Cause:** The halves share neither a writer identifier nor a directory, so the
[fix for restarted series](bug-merge-splits-restarted-series.md) does not join them.

**Fix:** A writer that continues the numbers in the directory's extended attribute also continues the writer identifier, plus 1, from a
second attribute. That one names the directory's device and inode, so a copy of the directory starts another series.

**Cost:** Two attributes for each path, so about half as many paths fit before the writer needs `.NAME.next` files.

**Open in 0.5.0:** The halves stay separate after a reboot, without extended attributes, and in files of earlier releases. Ignoring the boot
would join cloned hosts, and a guess from the host, name and number [joined different writers](bug-merge-joins-another-writer.md).

**Test:** `test_series_archived_at_a_restart_has_one_source`, whose case with a reboot is the expected failure, and
`test_copied_directory_starts_another_series` in `test_merge_open_files.py`.
