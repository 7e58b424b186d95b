# `restamp` reported bad input only after reading the whole history

**Found by:** a model, from the limits that the documents of 0.4.0 recorded.

**Symptom:** A malformed row was reported only once all history files were indexed.

**Cause:** The index is built beside the reading of the input, and the error waited for that thread.

**Fix:** An input error cancels the index at its next file.

**Cost:** None.

**Test:** `HistoryFilesTest.StopRequestEndsReadingAtTheNextFile`.
