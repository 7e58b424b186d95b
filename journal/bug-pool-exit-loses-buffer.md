# Leaving `with multiprocessing.Pool()` lost the workers' buffers

**Status:** Closed by [stamp-format-3](stamp-format-3.md), which removed the `multiprocessing` hooks: a worker closes its own writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of the clients.

**Symptom:** 6 of 20 runs lost events of tasks that had returned.

**Cause:** `Pool.__exit__` sends SIGTERM, which raced with the worker's flush at exit.

**Fix:** A pool worker that uses a writer wraps the lock of its result queue, so that it flushes before each result.
Python has no public hook there.

**Rejected:** A SIGTERM handler, with which `terminate()` could not end a worker that is blocked in C. A flush after
each append, which would stop a capture at every disk stall.

**Cost:** A result waits for one write, and for the `fsync` of a rotated file. Each Python append makes one cached call.

**Test:** `test_pool_worker_writes_its_events_before_the_result` in `test_stamp_writer_lifetime.py`.
