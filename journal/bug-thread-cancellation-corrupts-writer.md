# `pthread_cancel` duplicated events, hung `close` or aborted the process

**Found by:** the model tester of the clients.

**Symptom:** Of 180 cancellations of a thread that flushes, 14 duplicated events, 38 hung `close`, and 30 left an invalid file. Each
cancellation of a converting thread gave SIGABRT.

**Cause:** `write`, `open`, `poll` and `pthread_join` are cancellation points. The unwinding skipped the record of a completed write, or
reached a `noexcept` function.

**Fix:** `CancellationDeferral` covers every such call in an application's thread.

**Regression:** A loop that appends and flushes could no longer be cancelled, as the model tester of the library's fixes found. The entry of
`curlew_flush_stamp_file` is now a cancellation point if events are buffered. The `noexcept` C++ wrapper disables it; one that was compiled
with the headers of 0.4.0 aborts there, as it did with that release.

**Cost:** A thread that does not call that function needs its own cancellation point.

**Test:** `test_thread_cancellation.py`.
