# Closing a writer changes one byte of a file that was already rotated out

**Status:** Closed by [stamp-format-3](stamp-format-3.md): the open file takes the last block. The test is `RotatesByAgeOnlyAfterAnEventAndNeverChangesAFinishedFile`.

**Found by:** the model tester of the writer and merge fixes, as a lead.

**Symptom:** If no event follows the last rotation, `close` clears that file's continuation mark. A checksum taken in
between no longer matches. No event changes.

**Cause:** The end of a series is recorded in its last file, which can be finished before the writer knows that it is
the last.

**Rejected:** Leaving the mark makes the merge warn about complete copied series. An empty last file changes the number
of files that programs see. Finishing a file only at the next event breaks rotation by age.
No other design exists: if a finished file never changes, a copy that ends with it is the same whether the writer was
closed or a later file is missing, unless `close` adds a file. Spare bytes in the format do not change this.

**Test:** `test_close_does_not_change_a_rotated_file` is the expected failure in `test_stamp_writer_interference.py`.
