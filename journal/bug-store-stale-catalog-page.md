# A stale catalog page on the running primary stops commits

- **Found by** the model tester of the store's repairs, as a lead.
- **Showed as** no acknowledgement in 80 s, after the primary's `pg_class` was reverted to its state before a `REINDEX` or a `VACUUM FULL`.
- **Cause.** The catalog named a removed file, or hid the table. Neither is a checksum failure, so the primary stayed, although both standbys were intact.
- **Fix.** A standby that has a result table and its files reports a primary that lacks them. After two reports the primary steps down.
- **Still open:** [the primary's log has spread the page](bug-store-spread-catalog-page.md).
- **Test.** `test_primary_with_a_stale_catalog_steps_down` in `tests/system/test_postgres_stale_pages.py`.
