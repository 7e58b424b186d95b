# A copy of a Python clock used a freed handle

**Found by:** the model tester of the clients.

**Symptom:** `copy.copy(clock).now()` crashed once the original was collected. Converters and writers had the same
fault.

**Cause:** The finalizer belonged to the original object.

**Fix:** It belongs to an object that the copies share.

**Cost:** None.

**Test:** `test_copies_keep_their_handles_open` in `test_stamp_writer.py`.
