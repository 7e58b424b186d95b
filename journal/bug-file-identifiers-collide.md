# Two files with the same random identifier were refused as copies

**Found by:** the model tester of the clients, as a lead.

**Symptom:** A merge of 100,000 non-rotating files of one boot had a 7% chance of "the file is a copy of the input".
A file with another file's identifier reproduced it.

**Cause:** The identifier has only 36 random bits, and the merge compared nothing else.

**Fix:** A copy must also have the same first record. This needs no new format, and covers existing files.

**Cost:** None.

**Remaining:** Two rotating writers of different paths with the same 36 bits get one `source` name, and a warning about
their file numbers. Every event is merged.

**Test:** `test_files_with_colliding_identifiers_are_not_copies` in `test_stamp_writer_faults.py`.
