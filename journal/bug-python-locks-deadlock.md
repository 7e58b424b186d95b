# Python writers and converters deadlocked in signal handlers and after fork

**Found by:** the model tester of the clients.

**Symptom:** `close()` in a SIGTERM handler hung in 36 of 72 processes. A child hung if another thread had held the
object at the fork. In a child, `close()` returned without closing if another thread was appending.

**Cause:** The lock was not reentrant and was inherited while held. `close()` took any held lock in a child for an
inherited one.

**Fix:** The lock is reentrant, and `fork()` acquires every lock first and releases it in both processes. The special
case in `close()` is deleted.

The fork hooks were later replaced: see [the signal during fork](bug-signal-during-fork-keeps-locks.md).

**Cost:** `fork()` waits for calls in other threads.

**Test:** `test_signal_handler_can_close_the_writer_during_an_append`,
`test_child_can_use_an_object_that_another_thread_held_at_the_fork` and
`test_close_in_a_child_waits_for_an_appending_thread` in `test_stamp_writer.py`.
