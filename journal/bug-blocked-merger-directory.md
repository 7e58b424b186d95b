# A merger's directory that blocks hangs its readers and peers (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** a reader that never starts, and a peer that stores no slice and ignores SIGTERM. Their `--merger` names a path that blocks, as a hard NFS mount does.
- **Cause.** `MergerSet` read a path on the caller's thread, without a deadline.
- **Fix.** Each merger's path is read on threads of its own, with [a timeout](stream-peers.md).
- **Test.** `test_directory_that_blocks_stops_neither_a_reader_nor_a_peer`.
