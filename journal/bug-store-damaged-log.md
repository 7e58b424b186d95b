# One flipped bit in one node's log loses acknowledged batches on all three

Found by the model tester of the store's recovery. All nodes were killed, and one bit of the primary's previous log
segment was flipped. The cluster came back healthy, without 4,369 of 4,410 acknowledged batches.

## Cause

A node offered the last record of its last segment, but PostgreSQL replays from the last checkpoint and stops at the first
invalid record. The node won, was promoted with the shorter log, and both intact nodes copied it.
A primary whose PostgreSQL crashed on a running node also replayed its log and went on, with no comparison;
in the test of that case, commits did not resume in 180 s.

## Fix

- The offer is the end of the valid records from the checkpoint, in the segments that recovery would read. A damaged log is then an old one.
- A term counts only if the log reaches its start: the promotion for a timeline, and the winning LSN for a generation.
  Data that does not reach its own checkpoint, or has a damaged `pg_control`, is a lost disk.
- The winner takes the leader key only after it has replayed what it offered.
- A primary whose PostgreSQL crashes gives up the leader key, and enters the cluster as a restarted node does.

## Cost

A node reads its log since the last checkpoint at each start. A crash of the primary's PostgreSQL is now a failover, and
if another node is down then, commits wait for all three. A data directory has one more file, `curlew-founding-lsn`.

[A later fix](bug-store-unverified-replay.md) covers the restarts of PostgreSQL within a running node.

## Tests

`test_damaged_log_does_not_win_a_founding` and `test_primary_does_not_go_on_after_replaying_a_damaged_log` in `test_postgres_damage.py`.
