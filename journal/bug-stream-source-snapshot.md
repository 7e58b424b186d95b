# A restarted merger does not notice a host's rollback to a snapshot

**Open.**

- **Found by** a review of the stream's sources.
- **Shows as** complete slices without the host's events, for the time between the snapshot and the rollback. Slices that were already complete keep their events.
- **Cause.** A snapshot of a block device preserves inodes and birth times, so to the publisher it equals a power loss at that time, and it continues the index.
  Only a merger can tell, from a sequence number that has decreased, and it keeps that number in memory.
- **Detected** are a restored copy of the files, by the publisher, and a rollback that a running merger sees before the sequence number has caught up.
- **Fix, not built.** Store each source's sequence number in the manifests, which changes their format. A gap for every reboot would need no state, but
  would stop every reader without `--accept-gaps`.
- **Workaround.** Delete `curlew-index` after a rollback, before the publisher starts.
- **Test.** `SnapshotTest.RestartedMergerTakesTheLostTimeAsIdle` in `tests/stamp_source/publisher_test.cpp`.
