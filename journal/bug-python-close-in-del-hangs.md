# Python hung at exit if `__del__` closed the writer of a daemon thread

**Found by:** the model tester of the clients.

**Symptom:** The process never ended. No event was lost.

**Cause:** The interpreter ended the daemon thread while it held the writer's lock, and `close` waited for that lock. A
converter's lock had the same fault.

**Fix:** Once the interpreter is finalizing, only one thread runs, and no call waits for a lock.

**Cost:** One call of `sys.is_finalizing` in each method.

**Test:** `test_close_in_del_does_not_wait_for_a_daemon_thread` in `test_stamp_writer_lifetime.py`.
