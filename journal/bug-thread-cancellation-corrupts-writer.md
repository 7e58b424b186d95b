# `pthread_cancel` duplicated events, hung `close` or aborted the process

**Found by:** the model tester of the clients.

**Symptom:** Of 180 cancellations of a thread that flushes, 14 duplicated events, 38 hung `close`, and 30 left an invalid file. Each
cancellation of a converting thread gave SIGABRT.

**Cause:** `write`, `open`, `poll` and `pthread_join` are cancellation points. The unwinding skipped the record of a completed write, or
reached a `noexcept` function.

**Fix:** `CancellationDeferral` covers every such call in an application's thread.

**Cost:** A thread that only calls the library needs `pthread_testcancel` to be cancelled.

**Test:** `test_thread_cancellation.py`.
