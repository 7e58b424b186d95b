# A multiprocessing worker lost the events that its threads appended last

**Status:** Closed by [stamp-format-3](stamp-format-3.md), which removed the `multiprocessing` hooks: a worker closes its own writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of the writer and merge fixes.

**Symptom:** A worker whose target left a non-daemon thread running wrote 0 of 100 events, and exited with 0.

**Cause:** The flush was an exit handler of `threading`, which runs before the threads are joined.

**Fix:** The package wraps `threading._shutdown`, the last call before the worker's `os._exit`, and flushes after it.
Python has no public hook there.

**Rejected:** A thread that joins the others and then flushes. It would deadlock with an application thread that also
joins all others.

**Cost:** None.

**Test:** `test_multiprocessing_worker_writes_the_events_of_its_threads` in `test_stamp_writer_interference.py`.
