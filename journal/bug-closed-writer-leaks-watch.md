# Each closed stamp file left an inotify watch

**Status:** Closed by [stamp-format-3](stamp-format-3.md): a forked child can no longer use the writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester who audited the fixes.

**Symptom:** Root with umask 027 kept one writer open and closed 2,000 others, which left 2,001 watches. At the user's limit,
another process's daemonizing `fork` got `EBUSY`.

**Cause:** Only an access or a deletion ended a [watch](bug-setuid-before-fork.md).

**Fix:** The last process that closes a writer removes its watch. If that process ends without closing it, the watch stays until the file
is opened or deleted, or the other processes have closed all their writers.

**Cost:** One system call for each close, and two more after a `fork`.

**Test:** `test_last_close_removes_the_inotify_watch` in `test_stamp_writer_interference.py`.
