# `close_file()` returned success after failed appends

**Found by:** the model tester of the clients.

**Symptom:** One `create_file()` of three failed, so 1,000 of 3,000 appends failed, but `close_file()` gave 0.

**Cause:** Only an open file recorded the errors of appends.

**Fix:** `StampWriter` records the `EBADF` of an append without a file. A failed `create_file()` that is retried before the next
append loses no event, and is not repeated.

**Cost:** None. The fix is in the header, so an application must be compiled again.

**Test:** `StampWriterTest.CloseReportsAnAppendWithoutAFile`.
