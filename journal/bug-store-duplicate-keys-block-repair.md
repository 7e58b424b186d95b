# A repeated commit blocked the repair of a stale index page

- **Found by** the model tester of the store's fixes.
- **Showed as** 72 rows for 54 keys, an unreadable acknowledged run, and a dump that could not be restored.
- **Cause.** The primary accepts commits before [the repair](bug-store-copied-index-damage.md). A repeated commit missed its
  unindexed row and inserted another, and each `REINDEX` then failed.
- **Fix.** After that failure, one transaction replaces the equal rows of each key with one, and rebuilds the indexes.
  If two rows of one key differ in more than `commit_count`, it fails, and both stay until the operator removes one.
- **Cost.** Commits wait during that transaction, which scans the table several times.
- **Test.** `test_index_repair_merges_only_equal_rows_of_one_key` in `tests/system/test_postgres_pages.py`.
