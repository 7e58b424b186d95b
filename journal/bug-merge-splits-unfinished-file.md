# An unfinished file became a second source beside its archive

**Found by:** the model tester of the clients.

**Symptom:** A killed or failed writer's last file, merged with the archived ones, gave false "lacks N rotated files"
warnings.

**Cause:** Only the end record names the writer, so the file's source was its own directory.

**Fix:** It joins another source if exactly one has the same host and file name, an adjacent file number, and none of
its own source's numbers.

**Cost:** The lone unfinished file of another writer can meet these conditions. The exit code is 2 either way, and
`uncertain` does not depend on the source.

**Test:** `test_unfinished_file_belongs_to_its_archived_series` in `test_merge_open_files.py`.
