# A power loss just after a rotation cuts the rotated file

**Found by:** the model tester of the clients.

**Symptom:** In 636 random shutdowns under load, 26 rotated files were cut, always the newest. One had none of its 500,000 events,
although `flush` had returned. Every closed writer's files survived.

**Cause:** A rotated file is synced in the background, while its successor is written.

**Open:** Waiting for the sync in the rotation was tried. No event then reaches a file for as long as `fsync` takes, so a kill loses
seconds instead of 20 ms, and `test_fork_that_waits_for_a_sync_does_not_stop_the_same_writer` fails.

**Rejected:** Waiting in `flush`. That would stall a capture thread at each rotation, and leave the same interval without a flush.

**Test:** `test_rotated_file_is_synced_before_its_successor_has_an_event` is the expected failure.
