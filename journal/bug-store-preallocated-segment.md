# An intact disk counts as lost when PostgreSQL has preallocated a log segment

Found by the model tester of the operator's tools, in plain use. After a checkpoint late in a segment, a restart of all nodes
called every disk damaged, and advised emptying them. With one old disk, that disk won, and 21,510 of 21,528 batches were gone.

## Cause

[The fix for a damaged log](bug-store-damaged-log.md) gave `pg_waldump` every segment. It takes the segment size from the first
file that it finds, and fails on one of zeros. Its exit code is the same as at the end of the log, and its message was discarded.

## Fix

- Only segments with a header are linked.
- A failed check is never damage. Unless `pg_waldump` reports the end of the valid records, or `pg_controldata` a wrong checksum or a short file,
  the node exits with the tool's message.
- No message advises emptying a directory, and the manual says to move one aside.
- Data that a node could not [compare with its replacement](bug-store-copied-damage.md) is never deleted.

## Cost

A node with an unreadable log or control file does not start until the operator repairs or replaces it.

## Tests

`test_unused_segments_do_not_change_the_position` and `test_failed_check_is_an_error_and_no_lost_disk` in `test_postgres_durability.py`,
and `test_uncompared_data_is_never_deleted` in `test_postgres_positions.py`.
