# One unreadable file on the next primary ends all commits

Found by the model tester of the operator's tools. Root left a private copy of a configuration file in the standby's data directory.
After a failover no node could copy that primary, and it also won each founding. No batch was lost.

## Cause

Each term needs a copy, and a primary stepped down only for [a checksum failure](bug-store-damaged-page.md).

## Fix

A node whose copy fails publishes the name of the file. The primary reads that file itself, and steps down only if it gets a permission or
I/O error. Its disk then counts as the faulty one for as long as the file is unreadable, so removing the file and a restart undo it.
Checking every file at each start was rejected: a stray file on a standby, which blocks nothing, would count as a lost disk.

## Cost

A second failover or a founding. If another disk is old at that time, readers can miss batches until this node has
[committed them again](bug-store-copied-damage.md).

## Tests

`test_primary_with_an_unreadable_file_is_replaced` in `test_postgres_damage.py`, and
`test_disk_counts_as_lost_only_while_the_reported_file_is_unreadable` in `test_postgres_durability.py`.
