# `setuid` before a daemonizing `fork` gave the child `EBUSY`

**Status:** Closed by [stamp-format-3](stamp-format-3.md): a forked child can no longer use the writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester who checked the fixes of the tools.

**Symptom:** Root opened a non-rotating writer with umask 027, changed its user, and forked. After the parent's exit, the child's
append failed, although nobody had read the file.

**Cause:** The parent set the [watch for readers](bug-archiver-deletes-resumed-file.md) when it finished the file, and by then
lacked the read permission that inotify needs.

**Fix:** Root also sets the watch when it creates a file that not every user can read. That watch counts if no later one can be set.

**Cost:** One inotify instance in such a process, even if it never forks. Closing its last such writer destroys the instance,
which takes about 10 ms.

**Still open:** The child gets `EBUSY` if the file was opened before it was finished, or if a user other than root created it and
then lost the read permission. No confirmed event is lost. The first event ends a one-shot watch, and it cannot be set again.
A permanent watch would need a reader of its events, whose queue all writers and their forked processes share.

**Test:** `test_setuid_before_fork_resumes_a_file_whose_end_is_unread` in `test_stamp_writer_interference.py`. Its case
`before_close` is the expected failure.
