# A multiprocessing worker lost its buffered events at exit

**Status:** Closed by [stamp-format-3](stamp-format-3.md), which removed the `multiprocessing` hooks: a worker closes its own writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of the clients.

**Symptom:** A worker appended 100 events and returned. None was written, and the parent closed the file as complete.

**Cause:** The worker ends with `os._exit()`, which runs neither finalizers nor the C exit handler.

**Fix:** The package flushes its writers in the exit hook of `threading`, which a worker runs. A child's first append
claims the file at once, so the parent gets `EBUSY` instead of marking it complete.

**Cost:** The first append in a child may wait for the disk.

**Test:** `test_multiprocessing_worker_writes_its_buffer_at_exit` in `test_stamp_writer.py`.
