# A read-only user's backup fails when a bench writes, and calls intact batches damaged

Found by the model tester of the store's recovery. `results deliver` ran as a user without write permission, and one run
ended meanwhile. It delivered 59 of 720 batches, named the others as damaged, and exited with 2.

## Cause

Such a reader opens an idle SQLite store without a lock. It noticed the writer's change, but never reopened the
file, and the delivery called each read error damage.

## Fix

When the database's modification time changes, or a writer's log files appear or disappear, the reader reopens the database
and repeats the query, up to 100 times. Only a wrong checksum is reported as damage.

## Test

`test_read_only_delivery_goes_on_after_a_bench_writes` in `test_outboxes.py`.
