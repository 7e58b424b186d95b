# `exit` lost the events of an earlier exit handler

**Found by:** the model tester of the clients.

**Symptom:** A handler that was registered before the first writer appended 100 events, and none was written.

**Cause:** Exit handlers run in reverse order, so the library's flush preceded it.

**Fix:** The library flushes again in an ELF destructor. The first flush stays, because a handler may call `_exit`.

**Cost:** None.

**Test:** `test_exit_writes_the_events_of_an_earlier_exit_handler` in `test_stamp_writer_lifetime.py`.
