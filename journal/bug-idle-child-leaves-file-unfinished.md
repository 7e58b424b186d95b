# After daemon(3), closing an idle writer left its file unfinished

**Status:** Closed by [stamp-format-3](stamp-format-3.md): a forked child can no longer use the writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of the clients.

**Symptom:** `close` returned 0, but the file had no end record and was not synced.

**Cause:** A child that had not appended always left the file to its parent, even to one that had exited.

**Fix:** The processes that have the writer hold a pipe, and the last one to close finishes the file. An idle child
still has no thread, because one in every child would break `unshare` and `setns` before `exec`. It applies
`max_file_age_ns` before its first append.

**Rejected:** Finishing the open file at each `fork`, which needs no thread. A program that starts many processes would
get one file, and wait for one `fsync`, for each of them.

**Cost:** Two descriptors for each writer after a `fork`.

**Test:** `test_idle_child_finishes_the_file_that_its_parent_abandoned` in `test_stamp_writer.py`.
`test_idle_child_rotates_by_age` is the expected failure for the rotation.
