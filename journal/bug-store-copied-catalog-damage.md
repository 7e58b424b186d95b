# A copy spread a zeroed page of a system catalog

- **Found by** the model tester of the store, as a lead. It was reproduced with one page of `pg_description` on the stopped primary.
- **Cause.** [The check of a copy](bug-store-copied-index-damage.md) looked up each row in its indexes, and so could not notice a missing row.
- **Fix.** A node also refuses a copy in which a catalog index refers to a zeroed or absent page. A page of zeros alone proves nothing,
  because a crash can leave one.
- **Cost.** After a refusal, commits wait for the operator. A schema change during a copy can make the node repeat that copy.
- **Not covered.** A stale catalog page, the other databases, and catalog damage that the running primary's log spreads.
  The batches then remain in [the archives](bug-store-running-primary-damage.md), which a new cluster can load.
- **Tests.** `test_copy_with_a_zeroed_page_in_a_catalog_replaces_no_data` in `test_postgres_pages.py`, and
  `test_archive_restores_its_batches_into_a_new_cluster` in `test_postgres_archive.py`.
