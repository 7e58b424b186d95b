# A copy of a CSV file that starts unsynchronized was merged twice

**Found by:** the model tester of the clients.

**Symptom:** 2,000 rows for 1,000 events, and exit code 0. A renamed copy gave a warning, and a piped one no message.

**Cause:** A copy was refused only if its first 1 KiB had a time, and no more of a pipe was compared.

**Fix:** A time anywhere in the equal contents proves a copy. `SharedPipe` lets the check read a pipe as far as it
equals another input, and the merge then read the same bytes. Files without any time still give a warning, because two
writers can produce them.

**Cost:** Past 1 MiB, the equal part of a pipe goes to `TMPDIR`.

**Test:** `test_compares_csv_files_past_their_unsynchronized_rows` in `test_merge_pipes.py`.
