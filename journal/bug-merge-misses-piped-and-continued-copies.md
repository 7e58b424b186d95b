# Two kinds of copy were merged twice without a message

**Found by:** the model tester of the writer and merge fixes.

**Symptom:** 1,000 duplicate rows and exit code 0, for a piped copy that starts with 43 unsynchronized events, and for a
copy from before a child continued the file.

**Cause:** The identifier at the end of a pipe was never compared, and the fingerprint included the event count.

**Fix:** The fingerprint has no count, and the error names the shorter file as the copy. The identifiers of pipes are
compared once they are read.

**Cost:** Such a pipe gives exit code 2 only after the output has its events.

**Open:** If it also lacks its end record, the merge reports it as truncated (exit code 2), but not as a copy.
`test_reports_an_unfinished_copy_that_starts_with_unsynchronized_events` is the expected failure.

**Test:** `test_reports_a_copy_that_starts_with_unsynchronized_events` in `test_merge_pipes.py`, and
`test_merge_refuses_a_copy_from_before_a_child_continued` in `test_stamp_writer_interference.py`.
