# An open read transaction hides rescued batches for as long as it lasts

A lead of the model tester of the store. The primary restarted with a zeroed page, and a client read the table and left its transaction
open. A minute after commits resumed, the primary still had 13 of 21 batches. The others returned when that session ended.

## Cause

The [delivery of rescued batches](bug-store-copied-damage.md) starts with `REINDEX`, whose wait for the reader's lock timed out at each attempt.

## Fix

The delivery first terminates each session that holds a lock on an index of a result table, has written nothing, and whose
transaction is older than 10 s.

## Cost

Such a reader must connect again.

## Test

`test_open_read_transaction_does_not_block_the_delivery_of_rescued_batches` in `test_postgres_pages.py`.
