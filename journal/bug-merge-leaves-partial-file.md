# An interrupted `merge -o` left its temporary file

**Found by:** the model tester of the clients, as a lead.

**Symptom:** A hidden `.curlew-*.partial` file stayed after any fatal signal.

**Cause:** Only a destructor removed it.

**Fix:** Every output file is created with `O_TMPFILE`, and linked once it is complete and synced.

**Cost:** A second `fsync`. The file can still stay without `O_TMPFILE` or `/proc`, or after a signal between the link and the rename.

**Test:** `test_killed_merge_leaves_no_file` in `test_merge.py`.
