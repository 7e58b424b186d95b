# `list-merged` prints a name that a live file has taken (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** `xargs rm` deleting the file of a restarted application, with all its later events.
- **Cause.** The file was identified only at the start of a check that can take minutes.
- **Fix.** It is identified again at the end, and `--delete` removes a file by its identity: [stream-deletion](stream-deletion.md).
- **Test.** `test_name_that_gets_another_file_during_the_check_is_kept`.
