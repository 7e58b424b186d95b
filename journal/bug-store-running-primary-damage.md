# A zeroed, truncated or stale page under the running primary loses batches on all nodes

**Open.** Found while testing [the comparison of copies](bug-store-copied-damage.md). The last page of the running primary's table was
evicted from its cache and zeroed. After a further run, 2 of 21 acknowledged batches were on no node.

## Cause

PostgreSQL takes a page of zeros, or a shorter file, for unused space, and an older version of a page has a valid checksum.
Replication is physical, so a log record that initializes, replaces or truncates that page does the same on both standbys.
Nodes compare their batches only when one copies the primary.

## Effect

A run that lacks a batch is incomplete, and never passes. Until the primary logs such a record, a failover or a restart brings
the batches back. Afterwards only the outboxes of `--outbox-dir` and backups have them.

## Attempts

Each guard ran on a PostgreSQL 15 primary with checksums and one standby. It counted the table's rows, and raised an error below the
known 20. The damaged page was not cached, and the stale one had 10 rows. Each cell has the rows that the standby kept. Without damage it kept 20.

| Guard | Zeroed, `INSERT` | Truncated, `INSERT` | Zeroed, `VACUUM` | Stale, `INSERT` | Stale, `SELECT` |
| --- | --- | --- | --- | --- | --- |
| None | 0 | 0 | 0 | 10 | 10 |
| Refuse the commit | 0 | 0 | 0 | 10 | 10 |
| Refuse before the statement | 20 | 20 | 0 | 10 | 10 |
| The same, and `vacuum_truncate=off` | 20 | 20 | 20 | 10 | 10 |

- Refusing the commit is too late, because a standby also replays the records of an aborted transaction.
- The last guard reads the whole table for each batch, so a large store would exceed the bench's 10 s timeout. A page can also leave the
  cache between the check and the write. A check of the file size alone does not see a zeroed page.
- A guard that queries the rows causes the loss of a stale page. The read sets a hint bit, and the primary logs the whole page (`FPI_FOR_HINT`).

None was kept.

## What a fix needs

A second copy that physical replay cannot change, made before the acknowledgement: for example a synchronous logical subscriber,
which the rules for commits and for promotion would have to cover. It was not built. By reading, a periodic comparison only
narrows the window, and so does a delayed standby, whose pending log can hold both a batch and its overwrite.

## Tests

`test_page_that_the_primary_reuses_loses_no_batch` in `test_postgres_pages.py` (the loss) and
`test_table_that_is_truncated_under_the_primary_loses_no_batch` in `test_postgres_copies.py` (hidden batches) are expected failures.
