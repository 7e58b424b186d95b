# `deliver` omitted batches without an error when the source's index was damaged

- **Found by** the model tester of the operator's tools.
- **Showed as** exit code 0 with as few as 1 of 18 batches, after one flipped bit. The manual then lets the operator delete the outboxes.
- **Cause.** The lists of runs and batches come from the primary key's index, which has no checksum.
- **Fix.** `deliver` runs SQLite's `integrity_check` on each source, and reports a failure as an error. It costs one more read of the file.
  The same tester saw that its error line could print the password of a misplaced libpq keyword string, which is now refused first.
  The tester of this fix found one more silent flip in 1,836: the case of a table's name, which SQLite ignores and the lookup now does too.
- **Test.** `test_damaged_index_fails_the_delivery`, `test_changed_case_of_a_table_name_hides_no_batch` and `test_misplaced_url_does_not_reveal_its_password` in `tests/system/test_outboxes.py`.
