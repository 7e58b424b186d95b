# One flipped bit in an archive stops commits after the next failover

- **Found by** the model tester of the store's fixes.
- **Showed as** a node that refused every intact copy as "unreadable", after a bit of its archive's header or table definition had flipped.
- **Cause.** Only three SQLite error codes counted as damage. `SQLITE_READONLY`, read errors and an error message that is not UTF-8 did not.
  The node also reported an error of its archive as one of the copy.
- **Fix.** Every error counts as damage, except for a lock, a failed write and a lack of space or file descriptors. The node verifies the table definition when it
  opens the file, and its log tells the archive from the copy.
- **Test.** `tests/system/test_postgres_archive_file.py` flips every bit of the header and the schema.
