# A writer that could not create its next file left a series that looked complete

**Found by:** the model tester of the clients, as a lead.

**Symptom:** After `EMFILE` at a rotation, `close` failed, but the merge of the writer's directory gave no warning.

**Cause:** The merge ignored the continuation mark if the directory recorded no later number. A writer that fails or
is killed between two files records none.

**Fix:** The mark on the last file always gives the warning.

**Cost:** The warning also appears in the writer's own directory if the last file was compressed before the writer was
closed, or while the writer is between two files.

**Test:** `test_merge_warns_if_the_writer_could_not_create_its_next_file` in `test_stamp_writer_faults.py`.
