# A node replaces an intact archive with an empty one

- **Found by** the model tester of the store's repairs, as two leads.
- **Showed as** an intact `archive-*.kept-*`, whose batches no repair used.
- **Cause.** If two threads met one damaged file, the second renamed its successor. A wrong owner or mode also counted as damage.
- **Fix.** A thread renames only the inode that it opened, and its commit fails if the file was replaced. A missing permission is an error that names the file.
- **Cost.** A node with such a permission compares and copies nothing until the operator corrects it.
- **Tests.** `tests/system/test_postgres_archive_file.py`.
