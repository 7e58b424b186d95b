# A node reports an unreadable part of an intact log

- **Found by** the model tester of the store's fixes.
- **Showed as** "Skipping an unreadable part of the log" after a promotion or a restart, without a disk fault.
- **Cause.** A node marked a segment as archived only by renaming its `.ready` file, and the last segment of a copy can lack one. The next read
  from the start began at that segment, and took the archived ones after it for a gap. It skipped no unarchived row.
- **Fix.** The node marks every segment that it has read to its end.
- **Test.** `test_segment_without_a_status_file_is_marked_as_archived` in `tests/system/test_postgres_archive.py`.
