# `exit` in a signal handler deadlocked during a flush

**Found by:** the model tester of the clients.

**Symptom:** A SIGTERM handler that interrupted `flush_file`, or `append_stamp` on a full buffer, never ended the
process.

**Cause:** The exit handler needs locks that the interrupted thread held. The fork handlers and `curlew_prepare_exit`
had the same fault.

**Fix:** A thread blocks the asynchronous signals that have a handler while it holds such a lock. This replaces the
special case for an interrupted close. Signals with the default action stay unblocked, so they still end a process that
waits for a disk.

**Cost:** About 64 system calls in each flush, close and fork. On a stalled disk, the thread's handlers wait too.

**Test:** `test_exit_in_a_signal_handler_follows_the_interrupted_write` in `test_stamp_writer_lifetime.py`.
