# A zeroed block in a CSV file dropped rows silently

**Found by:** the model tester of the clients.

**Symptom:** For 20 of 40 block positions, `merge` joined two rows, omitted those between, and exited with 0.

**Cause:** `CsvReader` rejected NUL bytes only in the header.

**First attempt:** 16 NUL bytes were an error, except at the end of the input. That rejected a padded `char[20]`, and copied a zeroed tail
into an output that a second merge rejected, as the model tester of the library's fixes found.

**Fix:** 512 consecutive NUL bytes, a disk sector, are an error anywhere in a row, also for `restamp`.

**Cost:** A field with that much padding is rejected too.

**Test:** `CsvReaderTest.NamesTheCauseOfMalformedInput` and `KeepsNulPaddingShorterThanASector`.

**Still open (DATA-15):** Fewer than 512 NUL bytes that begin and end in the same carried column pass as padding. The second model tester
of the library's fixes zeroed the last 400 bytes of a page, as a lost rewrite of a partly filled page would: 23 of 40 merges omitted rows,
with exit code 0 and no warning. With the first attempt, none did.

**Likely fix, untried:** Report 16 to 511 NUL bytes that other bytes follow in the same field, since padding ends its field. That would
still miss a range that ends exactly at a delimiter.

**Expected failure:** `test_merge_reports_rows_lost_to_a_zeroed_range_shorter_than_a_sector` in `test_merge_zeroed_range.py`.
