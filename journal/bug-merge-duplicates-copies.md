# The merge doubled the events of compressed, unfinished and CSV copies

**Found by:** the model testers of data and of the clients.

**Symptom:** `feed.stamps` with `feed.stamps.gz`, two copies of a CSV file, or a file with a copy from while it grew
gave every event twice, without a warning.

**Cause:** Copies were found by a fingerprint of the end of a seekable binary file.

**Fix:** The merge sorts its inputs by their decoded contents, without the header fields that change, and checks
whether one is the start of its neighbor. It reads past the first KiB only if that is equal. It also reads the
identifier at the end of a gzip stamp file.

**Cost:** A gzip stamp file is decompressed twice. Two CSV files with the same bytes are refused, even if they have
different writers.

**Test:** `test_refuses_a_copy_in_any_form` and `test_files_that_differ_only_at_the_end_are_not_copies` in
`test_merge.py`; `test_reports_a_compressed_copy_of_a_capture`.
