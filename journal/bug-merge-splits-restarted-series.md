# A restarted writer's unfinished file became a second source

**Found by:** the model tester who checked the fixes of the merge.

**Symptom:** With the finished files in `old/` and the last in `live/`, the merge gave two sources and a false warning of missing
files.

**Cause:** `unify_source_names` was not transitive: a directory with the files of two writer identifiers joined only the first.

**Fix:** It finds the connected sets of identifiers and names with union-find.

**Test:** `test_unfinished_file_of_a_restarted_writer_belongs_to_its_archive` in `test_merge_open_files.py`.
