# A log that ends in an exclusive lock hangs every copy

The model tester of the store killed the primary during `VACUUM FULL`, and during the store's own `REINDEX`. The nodes that had
to copy the next primary hung, also after a restart, and commits never resumed. No batch was lost. No release has the bug.

## Cause

The private server of the [comparison](bug-store-copied-damage.md) is a hot standby. It replays the lock, never sees
the transaction end, and its query waits for ever.

## Fix

If a lock remains after the replay, the node duplicates the directory as `postgresql.scratch`, promotes the duplicate, which
aborts the transaction, and reads that. The original keeps its log and its term. A lock timeout alone would skip the rescue.

## Cost

Only in this case, the disk needs room for a third copy of the store, and commits wait for one more replay.

## Test

`test_batches_are_rescued_from_a_log_that_ends_in_an_exclusive_lock` in `test_postgres_comparison.py`.
