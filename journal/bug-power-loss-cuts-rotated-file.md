# A power loss just after a rotation cuts the rotated file

**Status:** Closed by [stamp-format-3](stamp-format-3.md): a file has its final name only once it is durable. The test is `StalledSyncDelaysTheFinalNameButNotTheNextEvents`.

**Found by:** the model tester of the clients.

**Symptom:** In 636 random shutdowns under load, 26 rotated files were cut, always the newest. One had none of its 500,000 events,
although `flush` had returned. Every closed writer's files survived.

**Cause:** A rotated file is synced in the background, while its successor is written.

**Open:** Waiting for the sync in the rotation was tried. No event then reaches a file for as long as `fsync` takes, so a kill loses
seconds instead of 20 ms, and `test_fork_that_waits_for_a_sync_does_not_stop_the_same_writer` fails.

**Rejected:** Waiting in `flush`. That would stall a capture thread at each rotation, and leave the same interval without a flush.

**Also rejected:**

- `sync_file_range` after each write, to shorten the wait in the rotation. A script with the writer's system calls wrote 20 files
  of 96 MB each way, at 48 MB/s on ext4. The final syncs fell from 25 to 62 ms to 1 to 7 ms, but the longest write rose from 7 to 99 ms,
  which a kill would lose. A stalled sync would still stop the successor, which the test above forbids.
- A temporary name for the successor until the sync ends. After a kill, its flushed events would be outside the series.

While a sync is stalled, new events are either in a successor, which shows the rotation, or in memory, where a kill loses them.

**Test:** `test_rotated_file_is_synced_before_its_successor_has_an_event` is the expected failure.
