# An open file was joined to another writer's series

**Found by:** the model tester of the merge fixes.

**Symptom:** With open files `t0/feed.00000000.stamps` and `t1/feed.00000001.stamps`, all events had one `source`, the
missing file of `t1` was not reported, and a slice had exit code 0. A slice of 32,000 open files also took 20 s, not 2 s.

**Cause:** The first fix for [split series](bug-merge-splits-unfinished-file.md) guessed the writer from the host, name
and number, and scanned all inputs with an adjacent number for each file.

**Fix:** The guess is removed.

**Cost:** The false warnings that it suppressed are back.

**Test:** `test_unfinished_file_does_not_join_another_writer` in `test_merge_open_files.py`.
