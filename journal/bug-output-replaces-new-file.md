# An output replaced a file that appeared while the command ran

**Found by:** the model tester of the clients.

**Symptom:** Two `restamp` commands with one `--output` both succeeded, and one capture was lost.

**Cause:** The name was checked only at the start.

**Fix:** The rename uses `RENAME_NOREPLACE`. If the name exists, the file is checked again.

**Cost:** None.

**Test:** `test_output_does_not_replace_a_file_that_appears_during_the_merge` in `test_merge.py`.
