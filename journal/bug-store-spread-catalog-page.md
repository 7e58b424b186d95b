# Commits stop if every node's catalog loses a result table

**Closed** by [the majority store](majority-store.md). No page is copied between stores: `test_damage_to_one_of_two_copies_loses_no_batch` in `tests/system/test_results_damage.py`.

- **Found by** the model developer of [the check for stale catalogs](bug-store-stale-catalog-page.md), by reading. The test deletes the catalog row.
- **Shows as** failing commits and reads. No batch is lost: a new cluster can load the archives.
- **Cause.** A write to a stale page logs the whole page, and the standbys replay it. A repair never creates a table.
- **Tried.** The primary steps down if both standbys are still intact. With one standby down it does not, and nothing rebuilds a catalog.
- **Test.** The expected failure `test_table_that_every_catalog_has_lost_returns` in `tests/system/test_postgres_stale_pages.py`.

## Rejected attempt: recreate the table

A standby that lacked the same table as its primary rebuilt the indexes of `pg_class`, renamed the remaining rows in `pg_class` and `pg_type`,
and created the table. The comparison then filled it from the archives. A remaining `pg_type` row distinguished the damage from `DROP TABLE`.

| Fault | Result |
| --- | --- |
| The deleted catalog row; `pg_class` reverted to before a `REINDEX` or a `VACUUM FULL`, and then written | In one trial each, all 21 batches returned, the backup succeeded, and an empty node copied the primary. |
| The deleted row, with 1,001 batches | Queries without a confirmation saw an incomplete table for 0.5 to 0.7 s, where they now fail. |
| The same, while a bench retried other contents under a stored key | In 2 of 3 trials it was acknowledged, and [the stored batch never returned](bug-store-reused-key-before-repair.md). |
| The zeroed page, on which 2 of 8 rows described built-in relations | `CREATE TABLE` itself failed on the primary. The trial did not spread this page. |

So the attempt could turn stopped commits into a lost batch. A safe version must create and fill the table in one transaction,
from an archive that is known to be complete, and exclude the other standby meanwhile. It would still restore no built-in row.
