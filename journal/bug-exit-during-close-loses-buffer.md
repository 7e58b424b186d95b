# `exit` lost the buffer of a writer that another thread was closing

**Found by:** the model tester of the clients.

**Symptom:** With a stalled disk, none of 1,000,000 accepted events was written.

**Cause:** The close removed the writer from the registry before it wrote the buffer.

**Fix:** A close holds a shared lock, for which `exit` and `fork` wait. The closing thread
[defers its signal handlers](bug-exit-in-signal-handler-deadlocks.md).

**Cost:** `exit` and `fork` can take as long as that close, including its `fsync`.

**Test:** `test_exit_and_fork_wait_for_a_close_in_another_thread` in `test_stamp_writer_lifetime.py`.
