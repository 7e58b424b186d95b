# Commits stop if every node's catalog loses a result table (open)

- **Found by** the model developer of [the check for stale catalogs](bug-store-stale-catalog-page.md), by reading. The test deletes the catalog row.
- **Shows as** failing commits and reads. No batch is lost: a new cluster can load the archives.
- **Cause.** A write to a stale page logs the whole page, and the standbys replay it. A repair never creates a table.
- **Tried.** The primary steps down if both standbys are still intact. With one standby down it does not, and nothing rebuilds a catalog.
- **Test.** The expected failure `test_table_that_every_catalog_has_lost_returns` in `tests/system/test_postgres_stale_pages.py`.
