# Python closed a writer before an earlier `atexit` handler

**Found by:** the model tester of the clients.

**Symptom:** A handler that drained a queue got `EBADF`, and the file looked complete with 100 of 200 events.

**Cause:** `weakref.finalize` closed the writer in its own exit handler, and handlers run in reverse order.

**Fix:** The package's handler only flushes. The writers are closed when `atexit` releases that handler, which follows
all handlers.

**Cost:** If an earlier handler calls `os._exit` without closing the writer, the file has no end record.

**Test:** `test_earlier_python_exit_handler_can_append` in `test_stamp_writer_lifetime.py`.
