# Python freed a clock before a finalizer used it

**Found by:** the model tester of the clients.

**Symptom:** SIGSEGV when the `__del__`, or a generator's `finally`, of an object in a reference cycle used its clock or
converter. Its writer was already closed.

**Cause:** The cycle collector runs weakref callbacks before finalizers.

**Fix:** The collector does not track a `Handle`, so its callbacks run once its reference count is 0. A handle must
therefore never refer to its owner.

**Rejected:** Clearing the pointer, which would replace the crash with a lost last event.

**Cost:** None.

**Test:** `test_finalizer_in_a_garbage_cycle_has_open_handles` in `test_stamp_writer_lifetime.py`.
