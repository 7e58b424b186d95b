# A copy spreads a zeroed page of an index or of `curlew_schema`

Found by the model tester of the store, and reproduced with one zeroed page on the stopped primary, which both other nodes then copied.
A damaged primary key fails the queries that use it, and a reader takes a store with an empty `curlew_schema` for one without runs.

## Cause

The [comparison](bug-store-copied-damage.md) read only the rows of `curlew_batches`, and a page of zeros passes `pg_checksums`.

## Fix

The comparison also covers `curlew_schema`. It looks up each row of the copy's result tables through the primary key, and each row
of the result database's system catalogs by the key of each index. A damaged primary key is rebuilt on the primary.
A copy with a damaged catalog index is refused like any unreadable copy, and the log names the catalog.

## Cost

Each copy takes one index lookup for each row and index. After a refusal, commits wait for the operator.
[The rows of catalogs](bug-store-copied-catalog-damage.md) have a check of their own.

## Tests

`test_zeroed_page_in_a_copy_is_repaired_on_every_node` and `test_copy_with_a_zeroed_page_in_a_catalog_index_replaces_no_data`
in `test_postgres_pages.py`.
