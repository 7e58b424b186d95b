# A node replaces an intact archive with an empty one

- **Found by** the model tester of the store's repairs, as two leads.
- **Showed as** an intact `archive-*.kept-*`, whose batches no repair used.
- **Cause.** If two threads met one damaged file, the second renamed its successor. A wrong owner or mode also counted as damage.
- **Fix.** A thread renames only the inode that it opened, and its commit fails if the file was replaced. A missing permission is an error that names the file.
- **Cost.** A node with such a permission compares and copies nothing until the operator corrects it.
- **Regression of WAL mode,** found by the model tester of the store's fixes. A reader that runs as root creates `-wal` and `-shm` before it
  changes their owner. A node that opened them in between got `SQLITE_READONLY`, and replaced the archive. That error now counts as damage only
  if the write version in the file's header is invalid. Otherwise the node retries in its next cycle.
- **Tests.** `tests/system/test_postgres_archive_file.py`.
