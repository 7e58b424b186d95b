# A zeroed block in a CSV file dropped rows silently

**Found by:** the model tester of the clients.

**Symptom:** For 20 of 40 block positions, `merge` joined two rows, omitted those between, and exited with 0.

**Cause:** `CsvReader` rejected NUL bytes only in the header.

**Fix:** 16 consecutive NUL bytes inside a row are an error, also for `restamp`. Fewer cannot cover a line break and a present-day time in
nanoseconds, and may be a field's padding.

**Cost:** A carried field with 16 bytes of such padding is rejected too.

**Test:** `CsvReaderTest.NamesTheCauseOfMalformedInput`.
