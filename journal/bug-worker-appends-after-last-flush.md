# A `multiprocessing` worker lost the events that it appended during its shutdown

**Status:** Closed by [stamp-format-3](stamp-format-3.md), which removed the `multiprocessing` hooks: a worker closes its own writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of the clients.

**Symptom:** A forked worker exited with 0 and stored 0 of 1,000 events: on Python 3.11 if a thread first imported `curlew` after
the target had returned, and on 3.14 if a finalizer appended to an inherited writer.

**Cause:** The last flush was in a replacement of `threading._shutdown`. In the first case the worker was already inside the
original. In the second, the worker discards the inherited exit handlers, and runs its finalizers after `threading._shutdown`.

**Fix:** An import inside a worker also hooks `multiprocessing.util._flush_std_streams`, which follows the end of the threads. An
append registers an object that flushes when `atexit` releases it, after all handlers. A hook on `os._exit` would cover both, but
would make an application's own call wait for a stalled disk.

**Cost:** One cached call in each Python append. A worker that imported `curlew` also flushes before it spawns a process.

**Test:** `tests/system/test_stamp_writer_workers.py`.
