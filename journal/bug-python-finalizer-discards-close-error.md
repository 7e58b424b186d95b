# Python: `close()` confirmed events whose error the finalizer had discarded

**Found by:** the model tester of the clients.

**Symptom:** On a full disk, `close()` in an exit handler returned normally, and the file had 336 of 1,000 events. So did
`close()` in the `__del__` of an object in a garbage cycle.

**Cause:** The package's finalizer had closed the writer first, and dropped the result.

**Fix:** The result is kept for the next `close()`.

**Cost:** None.

**Test:** `test_close_raises_the_error_of_the_finalizer` in `test_stamp_writer_faults.py`.
