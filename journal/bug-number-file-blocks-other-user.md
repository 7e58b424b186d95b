# The number file kept a writer from starting as another user

**Found by:** the model tester of the writer and merge fixes.

**Symptom:** In a sticky directory, `curlew_create_stamp_writer` returned `EACCES` after another user had run the
writer.

**Cause:** `.NAME.next` had the first user's ownership and umask.

**Fix:** A new number file takes the directory's owner and group where the caller may give them, and is writable for
those who can create files there. An existing one is opened without `O_CREAT`, which `fs.protected_regular` refuses.

**Cost:** In a world-writable directory, any user can change the number. Existing files are still never overwritten.

**Test:** `test_number_file_is_writable_for_the_users_of_the_directory` in `test_stamp_writer_interference.py`.
