# Two lost data directories do not make a new cluster wait

Found by the model tester of the store's recovery. Two nodes lost `postgresql/`, but not its parent, before their first
restart. The stale third node won without a warning, and 18 of 36 batches were gone.

## Cause

The `bootstrap` file, which says that a node without data has lost none, was removed only at the node's next start.

## Fix

The replacement that gives a node its first data removes the file, before the last rename.

## Test

`test_first_data_ends_the_bootstrap` in `test_postgres_positions.py`.
