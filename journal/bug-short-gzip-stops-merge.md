# A gzip input of only a header stopped the whole merge

**Found by:** the model tester of the clients.

**Symptom:** The merge gave no output, although a truncated input should cost only its own events.

**Cause:** An error of the decoder before the end of the header counted as an unreadable input.

**Fix:** It is a defect of that input.

**Cost:** None.

**Test:** `test_gzip_file_that_ends_at_any_early_byte_stops_no_other_input` in `test_merge.py`.
