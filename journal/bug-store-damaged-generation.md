# One flipped bit in a stale node's generation loses acknowledged batches

Found by reading, and reproduced. One node missed 21 batches, all nodes stopped, and its `curlew-generation` changed
from 1 to 9. It won the founding, and both current nodes copied its data.

## Cause

The generation is the first part of a log position, and its file had no checksum. Nor had `curlew-founding-lsn`.
Other damage to either file stopped the node from starting.

## Fix

Both files have a CRC-32, and a damaged one reads as 0, so the data is older than that of any primary. A primary whose generation
reads as 0 steps down, and a copy without a generation is refused; otherwise the damage would reach all disks, and an old one would win.
A timeline history whose numbers do not increase counts as a lost disk, because it too could raise a position.
No release has written these files, so there is no cost.

## Tests

`test_damaged_generation_does_not_win_a_founding` and `test_primary_with_a_damaged_generation_steps_down` in `test_postgres_replay.py`, and
`test_damaged_number_counts_as_zero` and `test_damaged_history_raises_no_position` in `test_postgres_positions.py`.
