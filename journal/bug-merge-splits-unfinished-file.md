# An unfinished file became a second source beside its archive

**Found by:** the model tester of the clients.

**Symptom:** A killed or failed writer's last file, merged with the archived ones, gave false "lacks N rotated files"
warnings.

**Cause:** Only the end record names the writer, so the file's source was its own directory.

**Open:** Joining it to the only source with the same host, the same file name and an adjacent number
[gave wrong results](bug-merge-joins-another-writer.md), and was undone. An exact rule needs the writer's identifier in
the header, which is a format change. No event is lost, and the warnings do not appear if the files are in one directory.

**Test:** `test_unfinished_file_belongs_to_its_archived_series` in `test_merge_open_files.py` is the expected failure.
