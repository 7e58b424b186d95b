# A node leads after it has replayed a damaged log

Found by reading, after [the fix for a damaged log](bug-store-damaged-log.md), and reproduced in two forms with one flipped bit.
A primary failed to renew its lease, restarted as a standby, and took the leader key again. Or the synchronous standby's PostgreSQL
crashed as the primary died, and was promoted. Both nodes then served a log that ended before acknowledged batches, and the others copied it.

## Cause

Only a start of the whole node was distrusted. Patroni also restarts PostgreSQL by itself, and the sync key went on
naming the node. The standby's position in that key dates from when it was recorded, so it covers no later commit.

## Fix

Every start of PostgreSQL marks the log as unverified, unless it follows a primary's shutdown checkpoint and so replays nothing.
A marked node takes no leader key, gives up one that it holds, and asks not to be the synchronous standby. The mark ends when the sync key
omits the node, because the leader compares LSNs before it names a node again. A generation's first primary is checked against its offer as before.

An exit at each demotion was rejected: the node would discard its etcd log, and two nodes could not resume after a partition.

## Cost

If the other node in the sync key cannot take over, commits wait for all three. After a crash of the standby's PostgreSQL,
commits wait for a change of standby, which takes a cycle or two of 2 s.

## Tests

`test_demoted_primary_does_not_lead_after_a_replay` and `test_crashed_standby_does_not_lead_after_a_replay` in `test_postgres_replay.py`.
