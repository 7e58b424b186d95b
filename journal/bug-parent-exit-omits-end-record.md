# A parent that ends while it finishes a rotated file leaves no end record

**Status:** Closed by [stamp-format-3](stamp-format-3.md): a forked child can no longer use the writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the second model tester of the library's fixes.

**Symptom:** With eight writers and `daemon()` timed near their rotation by age, 5 of 805 trials left a file without its end record.
Every call of the child succeeds and no event is lost, but each `merge` of the series exits with 2: "the end record is missing".

**Cause:** `_exit` ends the parent's background thread in `try_finish_file`, between `claim_finish()` and `write_end_record()`.
The rotating branch of `resume_finished_file` takes `kFileFinished` for a written end record.

**Fix:** After `kFileFinished`, a process compares the shared file offset with the end offset under `lock_file_end()`, and writes a missing
or partial end record, whether it appends or closes. The file's size would not do, because an archiver may have truncated a finished file.

**Cost:** One `lseek` for each file that another process has finished.

**Test:** `test_child_finishes_a_file_whose_parent_ended_before_the_end_record` in `test_stamp_writer_fork_races.py`.
To be independent of timing, its parent enters `try_finish_file` through `close`, and `RLIMIT_FSIZE` ends it at or inside the end record.
