# The merge joined the writers of two volumes

**Found by:** a model tester of 0.6.0.

**Symptom:** Two volumes that were formatted in one second gave one source, which hid a missing file.

**Cause:** Their roots have one inode number and birth time, and so one series identifier.

**Fix:** At such a root, the identifier includes that of the file system. For older files and clones:
A series identifier under which two writers have one file number joins nothing. Inputs without a common number
are still joined.
See [the merge's exit code](merge-exit-code.md).

**Test:** `test_two_directories_with_one_series_identifier_are_two_sources`.
