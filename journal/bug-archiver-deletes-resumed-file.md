# An archiver deleted the events of a child that had resumed the file

**Status:** Closed by [stamp-format-3](stamp-format-3.md): a forked child can no longer use the writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the review of the documentation, which only warned of it.

**Symptom:** The parent closed a non-rotating file, and an archiver copied it. The child then resumed the file and
confirmed more events, and the archiver deleted it. The copy looked complete.

**Cause:** The child removed an end record that another process had already seen.

**Fix:** After a `fork`, the process that finishes the file first sets an inotify watch on it. If the file was opened
or read since, or there is no watch, the other process gets `EBUSY` from its first append, and the file stays as it
is. A copy that starts after the file was resumed lacks the end record until it has every event, so the merge reports
it as truncated.

**Cost:** One inotify instance in a process that forks with a non-rotating writer. Resuming a finished file needs it,
and `/proc`. Any reader of the finished file prevents it.

**Remaining:** inotify does not see a file system snapshot, or a reader on another host of a network file system.

**Rejected:** Never resuming, or continuing under another name. Both break `if os.fork(): sys.exit()`.

**Test:** `test_child_does_not_resume_a_file_that_an_archiver_has_read` in `test_stamp_writer_interference.py`.

The model tester of this fix found that a child that had dropped its read permission got `EBUSY`, because adding a watch needs that permission. It now looks
for the existing watch in `/proc`, which a process that has changed its user can read from Linux 5.14 on. The test is
`test_child_that_drops_its_read_permission_continues_the_file`.
