# One pool worker's stalled disk blocked the results of all workers

**Status:** Closed by [stamp-format-3](stamp-format-3.md), which removed the `multiprocessing` hooks: a worker closes its own writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of the fixes to stamp files.

**Symptom:** No worker returned a result during the stall. If the stalled worker was killed, `terminate()` hung. The fix
of [the lost buffers of a pool](bug-pool-exit-loses-buffer.md) introduced this.

**Cause:** The worker flushed while it held the lock of the shared result queue.

**Fix:** It flushes before it acquires the lock.

**Cost:** None.

**Test:** `test_stalled_pool_worker_does_not_block_other_results` in `test_stamp_writer_lifetime.py`.
