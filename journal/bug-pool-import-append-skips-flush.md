# A spawned pool worker that appended during import lost its buffer

**Status:** Closed by [stamp-format-3](stamp-format-3.md), which removed the `multiprocessing` hooks: a worker closes its own writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of the fixes to stamp files.

**Symptom:** With `spawn` or `forkserver`, 5 to 10 of 25 runs silently lost events of tasks that had returned.

**Cause:** Only the first append checked whether the process is a pool worker. A worker imports the main module before
it has its `Process` object.

**Fix:** Each append and each new writer checks. During that import, they defer the check to `Process.run`, because the
tasks may never append.

**Cost:** A few attribute lookups in each Python append, up to about 0.5 µs.

**Test:** `test_pool_worker_flushes_after_an_append_during_import` in `test_stamp_writer_lifetime.py`.
