# An old disk and a node that was down elect a primary without the latest commits

Found by the model tester of the operator's tools. The primary's disk was copied, the synchronous standby
was killed, and the primary and the third node acknowledged five runs. Both were killed, and the primary
returned with the copy. It and the standby became leader and standby, and 90 of 126 acknowledged batches were gone.

## Cause

A restarted etcd member voted with whatever log its disk had. The old disk and the stale standby formed a
quorum whose sync key named those two, and the election guard compared only their logs.

## Fix

No etcd data outlives its process. A node that starts either joins as a new member of a cluster that has a
leader without it, or founds a new etcd cluster, a *generation*, with both other nodes. For a founding, each
node stops PostgreSQL and serves an offer with its log position and a nonce. The cluster's token is the hash of
the three nonces, and a node enters one cluster at most with a nonce, so two generations never both have a quorum. The greatest position becomes the
only candidate. A running node stops for a founding only if there is no leader and both peers answer.

| Option | Result |
| --- | --- |
| Let a peer that never restarted vouch for the sync key | Unsafe. A standby that was paused or cut off during the commits has run throughout and knows nothing of them. The test uses this case. |
| Start etcd from its data once all three nodes are present | Unsafe. The stale pair won 4 of 8 elections with all three started together. |
| Compare etcd's logs before it starts | Not built. It needs a parser of etcd's log, and leaves PostgreSQL's logs to compare too. |
| Remove a stopped node from etcd's members at once | Not built. It would keep some two-node restarts available, but only if the removal precedes the second fault. |
| **New members, and a founding by all three** | Raft's assumption holds again. It replaced the election guard, the position keys and the transfer of candidacy. |

Three related faults, found by reading, are closed too:

- Two promotions could choose one timeline number, so an old disk on the sibling timeline could win the comparison. A
  position now starts with the generation, which two disks store before it is used.
- A leader could record a standby from a session that predated the standby's restart with an old disk. The sync
  key now has the position at which the standby was recorded, and a standby behind it cannot take the leader key.
- A first start that was interrupted left a partial data directory, or never bootstrapped again. The first primary
  now creates its database in a second directory and renames it.

## Cost

A node that restarts while another is down makes commits wait for all three; before, two were enough if one was
the last primary or its standby. A new cluster also needs all three. A node that never returns is replaced by an empty one.
All nodes must be upgraded together.

## What failed

The random test found two hangs in the first version. `etcdctl txn` ignores `--command-timeout`, so a
first primary whose peers died waited without end; every request now has a process timeout. And a node exited when
both peers were killed just after it started Patroni. That run's logs were not kept; by reading, Patroni
exits if its first lease request finds no quorum. A node now restarts both services when one exits.

A third stall was the tests' own: they killed the process group of a long-dead node, whose ID another test had by then.
Two later stalls, in which a restarted node found PostgreSQL's port in use, followed kills at the start of a PostgreSQL. By reading, the tests
missed a server that detached between their search for a node's processes and the signal. They now search until they find no new one.

## Tests

`test_postgres_recovery.py` has the paused standby, the interrupted first start and the exit of Patroni.
`test_postgres_overlapping_faults.py` injects 20 or more random faults under load: one node misses commits,
the others are killed or paused, one disk becomes empty or old, and more kills fall inside the recovery. Those episodes passed on 0.4.0,
so two more, in `test_postgres_role_faults.py`, choose their nodes by role: an old disk and a stale standby get a whole election to themselves, and a former
primary is killed while it rejoins.

| Longer run | Faults | Acknowledged batches | Lost |
| --- | --- | --- | --- |
| That test with `CURLEW_STORE_FAULT_COUNT=50`, seeds 4 and 9 to 12 | 268 | 31,053 | 0 |
| A variant with a network namespace for each node and partitions in place of pauses, seeds 21 to 23; not kept | 116 | 19,277 | 0 |
| The release's code, with `CURLEW_STORE_FAULT_COUNT=24`, seeds 402 and 501 to 508 | 245 | 30,505 | 0 |

Commits resumed after every episode. A cluster written by 0.4.0 opened with all its batches, after a clean stop and after a kill.
