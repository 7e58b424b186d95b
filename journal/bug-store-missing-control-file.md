# A node without `global/pg_control` never rejoins

The model tester of the store deleted the file on a stopped standby. The node then took a full copy every few seconds, and
discarded each. No release has the bug.

## Cause

The [comparison](bug-store-copied-damage.md) asked for the timeline of a directory that has none, and did not catch the `IndexError`.

## Fix

Such a directory counts as unreadable. The node keeps it for good, because it may hold batches, and uses the copy. It has no other cost.

## Test

`test_node_without_a_control_file_rejoins_and_keeps_its_data` in `test_postgres_comparison.py`.
