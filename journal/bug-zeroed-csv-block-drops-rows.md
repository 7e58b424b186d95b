# A zeroed block in a CSV file dropped rows silently

**Status:** Fixed by [the checked merge](checked-merge.md): a run that can hide a row is an error, and no longer a warning.

**Found by:** the model tester of the clients.

**Symptom:** For 20 of 40 block positions, `merge` joined two rows, omitted those between, and exited with 0.

**Cause:** `CsvReader` rejected NUL bytes only in the header.

**First attempt:** 16 NUL bytes were an error, except at the end of the input. That rejected a padded `char[20]`, and copied a zeroed tail
into an output that a second merge rejected, as the model tester of the library's fixes found.

**Fix:** 512 consecutive NUL bytes, a disk sector, are an error anywhere in a row, also for `restamp`.

**Cost:** A field with that much padding is rejected too.

**Test:** `CsvReaderTest.NamesTheCauseOfMalformedInput` and `KeepsNulPaddingShorterThanASector`.

**Shorter ranges (DATA-15):** Fewer than 512 NUL bytes that begin and end in the same carried column passed as padding. The second model tester
of the library's fixes zeroed the last 400 bytes of a page, as a lost rewrite of a partly filled page would: 23 of 40 merges omitted rows,
with exit code 0 and no warning. With the first attempt, none did.

**Second fix:** The omitted rows no longer exist, and the damaged file can equal an intact one whose field is padded. So an error would
reject valid files, and only a report is possible. A range that joins two rows into a valid one covers one delimiter for each column.
`merge` and `restamp` now warn at a file's first run of that many NUL bytes, and keep every row that remains.

**Cost:** A file with padded fields gives one warning. The exit code stays 0, also for a damaged file.

**Test:** `test_merge_zeroed_range.py`.
