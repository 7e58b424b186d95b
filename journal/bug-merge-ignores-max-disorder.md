# `merge` asked for `--max-disorder` and ignored it

**Status:** Fixed by [the checked merge](checked-merge.md), which stores pipes first.

**Found by:** the model tester of the clients.

**Symptom:** For a copy that began while its stamp file was open, the second run gave the same error.

**Cause:** The limit in the header replaced the option.

**First attempt:** The larger one applied. The option that one CSV file needed then spilled every ordered stamp file to `TMPDIR`, as
the model tester of the library's fixes found. The end record's checksum cannot replace a scan, because it does not cover the disorder.

**Fix:** If the option exceeds the header's limit, the reader first measures the disorder of the records that it will read.

**Cost:** With the option, such a file is read, or decompressed, again.

**Open in 0.5.0:** A pipe cannot be read twice, so its header applies. Such a copy then gives exit code 2, with every event. Merge it as a file.

**Test:** `test_merge_disorder.py`, with an expected failure for the pipe.
