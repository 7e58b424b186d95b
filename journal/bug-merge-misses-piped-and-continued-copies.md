# Two kinds of copy were merged twice without a message

**Found by:** the model tester of the writer and merge fixes.

**Symptom:** 1,000 duplicate rows and exit code 0, for a piped copy that starts with 43 unsynchronized events, and for a
copy from before a child continued the file.

**Cause:** The identifier at the end of a pipe was never compared, and the fingerprint included the event count.

**Fix:** The fingerprint has no count, and the error names the shorter file as the copy. The identifiers of pipes are
compared once they are read. A pipe without a time in its first 1 KiB is also
[compared in full](bug-merge-doubles-unsynchronized-copy.md), which refuses a whole or truncated copy before any output.

Only the end record shows a copy that has no synchronized event, or that ends where a child later continued the original.
The events of such a copy are a prefix of the original's, so the check reads ahead to the end records of just those pipes,
and refuses the copy before any output.

**Cost:** Those pipes are stored whole in `TMPDIR`, also if they turn out to be from different writers.

**Test:** `test_refuses_a_piped_copy_without_any_time_before_the_output`,
`test_refuses_a_piped_copy_of_a_continued_file_before_the_output`,
`test_reports_a_copy_that_starts_with_unsynchronized_events` and
`test_reports_an_unfinished_copy_that_starts_with_unsynchronized_events` in `test_merge_pipes.py`, and
`test_merge_refuses_a_copy_from_before_a_child_continued` in `test_stamp_writer_interference.py`.
