# Standbys keep wrong rows although the primary's are correct

- **Found by** the model tester of the store's fixes, with random stale pages on the primary.
- **Showed as** missing rows, surplus index entries and another row's payload on both standbys, until a failover.
- **Cause.** The primary's log assumes that the standbys have its pages, which is false if either has a stale one. Nodes checked only the primary's tables.
- **Fix.** Each standby also compares its own tables with its archive. If they are damaged after it has replayed the primary's log, and the primary's are not,
  it rewrites the table on the primary, which logs every page. A new copy also worked, but stopped both standbys at once.
- **Cost.** Each comparison also reads the standby's table, so the interval between two is up to twice as long there. Commits wait during a rewrite.
- **Test.** `test_standby_that_lacks_rows_of_the_primary_is_repaired` in `tests/system/test_postgres_stale_pages.py`.
