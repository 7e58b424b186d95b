# A zeroed block in a CSV file dropped rows silently

**Found by:** the model tester of the clients.

**Symptom:** For 20 of 40 block positions, `merge` joined two rows, omitted those between, and exited with 0.

**Cause:** `CsvReader` rejected NUL bytes only in the header.

**First attempt:** 16 NUL bytes were an error, except at the end of the input. That rejected a padded `char[20]`, and copied a zeroed tail
into an output that a second merge rejected, as the model tester of the library's fixes found.

**Fix:** 512 consecutive NUL bytes, a disk sector, are an error anywhere in a row, also for `restamp`.

**Cost:** A field with that much padding is rejected too. A shorter zeroed range inside one carried field has the same bytes as padding, and passes.

**Test:** `CsvReaderTest.NamesTheCauseOfMalformedInput` and `KeepsNulPaddingShorterThanASector`.
