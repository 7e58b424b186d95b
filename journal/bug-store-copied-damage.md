# A copy spreads damage that no checksum detects to all three disks

Found by reading, and reproduced with one flipped bit in `pg_xact`, with a zeroed page, and with a truncated table, each on
the stopped primary. It won the founding, both other nodes replaced their intact data with its own, and the batches were on no node.
With a flipped bit in `pg_filenode.map`, they replaced their data with a database that does not open.
The model tester of the operator's tools found the zeroed page too, and that a flipped bit in a page's LSN spread and made the table unreadable.

## Cause

`pg_basebackup` verifies only the checksums of the pages that exist, are not zero and have an old LSN, and a node trusted every complete copy.

## Fix

Before a copy replaces its data, a node replays each of the two directories in a private server, and reads all batches of both.

- It refuses a copy that it cannot read, or that fails `pg_checksums`. If both other nodes report a checksum failure, the primary steps down.
- If it cannot read its own data, it keeps that directory for good, as `postgresql.kept-*`.
- It adds the batches of both to [its archive](bug-store-running-primary-damage.md). Its next comparison rebuilds the primary's index,
  which may point to lost rows, and inserts those that the primary lacks.

Batches are never changed or deleted, so the union is correct. It can include a batch that was never acknowledged, as a retry would.

| Option | Result |
| --- | --- |
| A checksum for `pg_xact` | Not built. It covers one kind of file. |
| Depose a primary that lacks a batch | A former primary has unacknowledged batches that look the same. |
| Insert the batches before the copy | By reading, it deadlocks: a bench's retry holds the same key while it waits for a standby. |
| **Compare, copy, and insert later** | It needs no knowledge of what was damaged. |

## Cost

Each copy takes two more starts of PostgreSQL, a replay of the old log, two table scans and a pass over all pages, while commits wait. A repair blocks writes
while the index is rebuilt, and normally ends before reads resume. If a writer is
waiting for a standby, its lock delays the repair, and a reader can miss the batches for a few seconds. Rows that an operator deleted while a node was down come back.
If every copy fails for a reason other than a checksum, commits wait for the operator, because an error does not show which disk is faulty.

## Tests

`test_batches_that_a_copy_lacks_are_committed_again`, `test_primary_steps_down_when_both_copies_fail_a_checksum` and
`test_unreadable_copy_replaces_no_data` in `test_postgres_copies.py`.
