# A zeroed, truncated or stale page under the running primary loses batches on all nodes

Found while testing [the comparison of copies](bug-store-copied-damage.md). The last page of the running primary's table was
evicted from its cache and zeroed. After a further run, 2 of 21 acknowledged batches were on no node.

## Cause

PostgreSQL takes a page of zeros, or a shorter file, for unused space, and an older version of a page has a valid checksum.
Replication is physical, so a log record that initializes, replaces or truncates that page does the same on both standbys.
Nodes compared their batches only when one copied the primary.

## Failed attempts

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

## Fix

- A trigger logs each row as a logical message, so this covers older benches and `pg_restore`. The message depends on no page, and precedes
  the commit that the standby flushes. The primary installs the trigger before it names a standby, and terminates writers that predate
  the trigger or the standby's connection, whose messages that standby may lack.
- With `archive_mode=always`, each node keeps its log until it has moved the committed messages to an append-only SQLite file.
  It reads them with `pg_waldump`, so a replay that fails does not matter. It also archives each copy, and the data that the copy replaces.
- Each node periodically compares its archive with the primary's tables, and repairs them. This replaces the `rescued-*.jsonl` files.
  The archive accepts only rows that pass their own checksum, so a damaged TOAST value cannot enter it.
- The comparison also replaces lost triggers. It rewrites a table if a truncated file still has pages in the cache: no row is missing then,
  but the file cannot grow, and commits failed for as long as the test waited.

| Other option | Why not, by reading |
| --- | --- |
| A synchronous logical subscriber | Creating its slot waits for running transactions, which wait for a standby. The rules of promotion would change. |
| Logical decoding on the standby | It needs PostgreSQL 16. |
| A slot to keep the standby's log | It can be created only after the replay has started. |
| A periodic comparison alone, or a delayed standby | It only narrows the window. |

## Cost

Measured with random payloads of 10 kB, and three nodes on one saturated machine.

| | Before | After |
| --- | --- | --- |
| Log for each batch | 11.2 kB | 31.5 kB |
| Delivery of 3,000 batches, three alternating runs | 11.8, 9.0, 9.8 s | 11.1, 11.0, 7.7 s |
| Archive of a 377 MB table, on each node | | 372 MB |
| Return of 101 rows to that table, three runs | Never | 12.4, 4.4, 8.0 s |

Each node reads the primary's whole table for up to a tenth of the time. A node with an empty disk writes its whole archive before it can confirm
commits. Deleted rows always come back. After a change of standby, a bench may have to repeat a waiting commit, and a `pg_restore` can fail.

[Readers wait or fail until the repair](bug-store-read-before-repair.md).

## Tests

`test_postgres_running_primary.py` zeroes, reverts and truncates the table, its TOAST table and both indexes. In `test_postgres_archive.py`,
batches leave all three tables before any node has archived them, the primary loses its disk, and they return. That file also upgrades a cluster of 0.4.0.
`test_page_that_the_primary_reuses_loses_no_batch` in `test_postgres_pages.py` is the first case.
