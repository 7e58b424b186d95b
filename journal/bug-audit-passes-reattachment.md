# The audit passed time without answers after a deleted runtime directory

**Found by:** the model tester of the operator's tools.

**Symptom:** A running reader had no answer for 250 ms, of which the audit graded about 110 ms `proved`.

**Cause:** An attached reader looked for a new page only every 250 ms, and the history counts a page from its first answer.

**Fix:** Every reader without an answer looks every 2 ms.

**Cost:** A few microseconds every 2 ms while a reader gets no answer. A reader can still lag the new page by that interval.

**Test:** `ClockTest.AttachedReaderFindsAReplacementAfterOneRetryInterval`.
