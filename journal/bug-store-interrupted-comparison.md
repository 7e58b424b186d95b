# Stopping a node during its comparison skips the rescue

The model tester of the store zeroed a page on the stopped primary, and sent SIGTERM to all processes of the only node that had
those batches, while it read its own data. 42 of 54 acknowledged batches were then only in `postgresql.kept-*`.

## Cause

The signal ended the private server. The node took that for unreadable data, and installed the copy during its shutdown.

## Fix

Data counts as unreadable only if two comparisons in a row fail, in two cycles of one Patroni. A node that is stopping has no next cycle.

## Cost

A node with unreadable data, or that of another cluster, takes one more copy before it rejoins.

## Test

`test_batches_are_rescued_after_a_signal_ends_the_private_server` in `test_postgres_comparison.py`.
