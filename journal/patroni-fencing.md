# Fencing Patroni

Rewinds, the election guard and the transfer of candidacy were later replaced by
[generations](bug-store-stale-quorum.md) and [a copy for each term](bug-store-rewind.md).

## Problem

The [independent check](independent-check.md) paused the primary's node until a failover, and resumed
it. Two runs lost 34 and 40 acknowledged batches, and the third did not recover. The store's tests had
killed nodes, and never paused one past its lease.

The rule that must hold is that each node in etcd's sync key has every acknowledged commit, and that
no other node becomes the leader. Patroni 3.0.2 departs from it in several places.

| Case | Effect | Evidence | Fix |
| --- | --- | --- | --- |
| A leader whose lease has ended renews with an unconditional put | It replaces the new leader, which is rewound | The independent check, and a 150 s partition on separate machines | Renewal compares the key's value and lease, and writes nothing |
| A running primary takes a vacant leader key without consulting the sync key | The same loss, if the new leader's lease has ended too | Reproduced | The transaction also compares the revision of a sync key that names the node |
| A standby pauses between winning the election and taking the key | It is promoted later, with an old log | Read | The same comparison |
| A write of the sync key does not require the leader key | A standby that paused before its promotion evicts the leader from the sync key | Read | The transaction compares the leader key too |
| Cluster state comes from a cache that one etcd member feeds | With that member paused, the third node followed the old primary, and nothing was acknowledged for 180 s | 3 of 4 runs; the logs of one were read | Linearizable reads |
| `synchronous_standby_names` is `*` without a standby, and a new standby is set there before the sync key | `pg_basebackup`, or a standby that cannot be promoted, confirms commits | Reproduced for `*` | The order below |

## Options

| Option | Result |
| --- | --- |
| Patroni's etcd v2 driver | Read, not run. It renews with `prevValue`, which fixes the first case. It creates the key if that is absent, which is the second case, and it does not ask for quorum reads. |
| A later Patroni | Not in Debian 12, and not read. |
| A watchdog | It resets a whole machine, and stops with a paused virtual machine. |
| A `pre_promote` script | It runs after the sync key is overwritten, and never on a node that is a primary already. |
| No automatic rewind | It keeps the records on disk, but the stale leader still serves, and each failover needs an operator. |
| **Subclasses of the etcd v3 driver and the HA loop** | Covers every case in about 200 lines. They override private methods, so `fenced_patroni.py` refuses any other Patroni version. |

A rewind needs no guard of its own. Its source is the leader from a linearizable read, and each leader
has every commit that was acknowledged before it took the key.

## Changing the synchronous standby

1. Set `synchronous_standby_names` to a name that nothing has, and wait until every WAL sender has it.
2. Read the flush position, and wait until a member has flushed that far.
3. Write that member to the sync key.
4. Set `synchronous_standby_names` to it.

The old standby stays promotable until step 3, and the new one confirms nothing before step 4. Step 3
runs even for an unchanged value. Otherwise a write that timed out could arrive later, and name a
standby that has since fallen behind.

PostgreSQL releases waiting commits at the new standby's next status message, which came 7 and 9 s
after step 4. The status interval is now 1 s.

## Related changes

- A primary with no standby is the only candidate, and the loss of its disk used to stop the cluster
  for good. Its replacement now transfers the candidacy to the node with the longest log.
- A deposed primary answers reads until it is demoted, so a read-back could report a false loss. This
  was found by reading. A reader now commits an empty log message first. The cost is that reads wait
  for a standby as writes do.
- `maximum_lag_on_failover` is unlimited. A candidate can only lack unacknowledged records.

## Tests

Each new test in `test_postgres_store.py` failed on the old code. The tests revoke the paused leader's
lease, which saves 20 s each time.

The first pause tests depended on where in its cycle Patroni stopped: with the fenced renewal or the
fenced acquisition removed, each passed once. One test now stops Patroni between its read and its
renewal, and the other between two cycles. Each fails when its comparison is removed.

Three further runs of 230 s paused random nodes or their Patroni processes, 48 times in all, with
overlaps. Two ended with every acknowledged batch on all nodes. In the third, a node was rewound to a
primary that was then deposed, and failed each start with "requested timeline 9 does not contain
minimum recovery point". Patroni retries that forever. A node that fails to start now takes a new
copy, if the sync key names both other nodes.

Of three more runs, with 57 pauses, one showed the same cause with another symptom. The node started before it had the new timeline's history, and waited forever for log records
that the failover had discarded. The other two nodes acknowledged every batch.

## A standby that cannot stream

A node that returned with an old disk never caught up once the primary was itself a copy made after
two later failovers: a copy has neither the earlier timeline histories nor the earlier log. A standby
that is more than `wal_keep_size` behind, and the interrupted rewind above, end the same way.

| Option | Result |
| --- | --- |
| Copy the history files too | Not built. The log segments would still be missing. |
| Match PostgreSQL's error messages | Not built. It covers the known causes only. |
| Patroni's `reinitialize` | It deletes the data first. A stalled node may be the last synchronous standby, and so one of two holders of a commit. |
| **A timeout, then a copy into a second directory** | Covers any cause. The old data stays until the copy is complete and its source has held the leader key throughout. |

The timeout is 20 s, and doubles after each copy, so that a copy with a long log to replay is not
replaced forever. The interrupted rewind was not reproduced again.

## Remaining stalls

Neither loses a commit, and both end when the paused process resumes or its node restarts. The second was [fixed later](bug-store-hung-patroni.md).

- A new primary pauses before it has a standby. No other node is a candidate.
- Only a primary's Patroni pauses. Its PostgreSQL confirms nothing after the failover, but libpq keeps
  selecting it if it comes before the new primary in the URL.
