# A stale catalog page on the running primary stops commits

- **Found by** the model tester of the store's repairs, as a lead.
- **Showed as** no acknowledgement in 80 s, after the primary's `pg_class` was reverted to its state before a `REINDEX` or a `VACUUM FULL`.
- **Cause.** The catalog named a removed file, or hid the table. Neither is a checksum failure, so the primary stayed, although both standbys were intact.
- **Fix.** A standby that has a result table and its files reports a primary that lacks them, if their `pg_class` rows or files differ.
  After two reports the primary steps down. If only an index of `pg_class` lacks the rows, the standby rebuilds it.
- **Failed attempt.** Without that distinction, each new primary stepped down in turn. The first had marked the index entries of its lost
  rows as dead and logged that page, and a standby ignores such marks until its promotion.
- **Still open:** [the primary's log has spread the page](bug-store-spread-catalog-page.md).
- **Test.** `test_primary_with_a_stale_catalog_steps_down` in `tests/system/test_postgres_stale_pages.py`.
