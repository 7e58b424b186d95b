# Runs on separate machines

Until these runs, shards and store nodes had met only on loopback, and a power loss had only been
simulated.

The machines were x86-64 virtual machines with 4 GiB for each core, in three sites with round trips
of 4 ms (a-b), 6 ms (b-c) and 8 ms (a-c), and about 2 ms inside a site. Their traffic went through
user-space tunnels on their own cores, and processor speed could differ by a factor of 2 between
them. Each site had one PostgreSQL node. Every figure is from one run.

## The fleet

Commit b4a2c5c, seed 1, `curlew-bench live SCENARIO --peers ... --weights ... --shard N --results URL`.
Figures in parentheses are from `simulate` on the same commit.

| | `storm-short` | `storm-short-40k` |
| --- | --- | --- |
| Host machines, cores | 9, 48 | 48, 384 |
| Verdict | passed, five promises held | passed, five promises held |
| `within_target`; the target is 99.99% | 99.9912% (99.9990%) | 99.9932% (99.9989%) |
| Error p99.9 | 3.16 us (3.58) | 3.64 us (3.96) |
| Largest error | 11.4 us (15.5) | 11.4 us (15.0) |
| Worst host's coverage | 100% | 100% |
| Checked answers, none backward | 13.9 billion | 110.4 billion |
| Reboot to 50 us, p99 | 0.33 s | 0.34 s |
| Server queue swell | 23x (26x) | 40x (44x) |
| Largest merge inversion within a shard | 9.0 us | 12.1 us |
| Exchanges; dropped; over 1 s late | 14.0 million; 0; 0 | 140.2 million; 0; 62,004 |
| Acknowledged batches, each stored once | 1,098 | 5,856 |

Every miss was an "unsynchronized" answer. The margin over 99.99% is small and depends on the
layout: the quarter of the hosts that reboots ran 333 to a machine with 8 cores. The others ran 333
to 700 on 4 cores, or 1,000 to 2,000 on 8.

### Mass reboots

The first run (410af97, six equal shards on 4 cores each) kept the promises, but was invalid and
reached only 99.92%. One machine started 666 daemons at once, at about 14 ms of CPU time each, of
which 8 ms is program loading. The median reboot took 1.65 s to answer, and 99.99% allows a mean of
0.24 s.

The bench now executes a daemon during its downtime and blocks it on its configuration pipe. This
leaves those 8 ms out of each measured restart. A 40 s reboot scenario then gave these figures:

| Rebooting hosts for each core | Median time to 50 us | Missed probes for each reboot |
| --- | --- | --- |
| 167, before (the full run) | 1.65 s | 1.82 |
| 250 | 0.97 s | 1.37 |
| 125 | 0.53 s | 0.50 |
| 62 | 0.24 s | 0.24 |
| 31 | 0.09 s | 0.09 |

Preloading alone thus gains a factor of about 2.3, which is not enough. With equal shards, 40,000
hosts would need about 1,000 cores. `--weights` gives the extra cores only to the hosts that reboot.

### Lockstep bursts

Under lockstep, 40,000 requests reach each server in 20 ms. These are 15 s scenarios with 10 s of
lockstep, on 20 machines with 8 cores. Each row includes the changes above it, except the threads.

| Change | Dropped | Over 1 s late | Observation |
| --- | --- | --- | --- |
| None | 1,549,912 | 35,675 | Interface queues and server sockets overflowed. |
| 1,600 outstanding requests for each server | 119,246 | 1,711,493 | No overflow, but the relays built a backlog. |
| Eight server threads; reverted | 49,426 | 1,163,233 | The server's queue emptied, and the backlog stayed. |
| 12 requests in a datagram, 12,000 outstanding | 0 | 765,951 | Only the warmup had late packets. Later lag was at most 0.33 s. |

The second row also includes a lower priority for the daemons. The late packets of the last row came
from starting 2,000 daemons at once, so they now start 4 ms apart.

## The fleet with declarations and faster polls

All runs used `--declare 0.94`. Figures in parentheses are from `simulate` with the same code and seed.

| Run | `bound_within_target` | Queue swell | Largest packet lag |
| --- | --- | --- | --- |
| `storm-short-40k`, seed 4102; 80 machines with 8 cores in one site, one PostgreSQL node | 96.49% (96.71%) | 41x (43x) | 0.49 s |
| `storm-short`, seed 4103, c4b51e6; one machine, which lost 3,200 core-seconds to other tenants | 67.18% (88.11%) | 3,035x (26x) | 2.39 s |
| Its first four minutes, seed 4104, a4d7f44; one quiet machine | 89.21% (90.42%) | 33x (27x) | 0.11 s |

In the second run, hosts polled faster under lockstep. The rule for held requests missed any reply that
arrived after the next request; a4d7f44 mends that. The third run does not separate that change from the
quieter machine, and its remaining 1.2 points are unexplained. The first run dropped 888 packets in 155
million exchanges, and missed 99.99% within 50 us by 2,506 unanswered probes just after the mass reboot.

### 40,000 daemons with faster polls on floors

Commit a876f9d, `storm-short-40k --declare 0.94 --seed 4105`, on 80 machines with 8 cores in one site, and
one more for a single PostgreSQL node and `simulate`. The 43 shards with a server or with rebooting hosts had
weight 250, and the other 37 had 790. All shards printed the same score, and five promises held.

| | `live` | `simulate` |
| --- | --- | --- |
| `bound_within_target`; they must agree to one point | 97.77% | 98.26% |
| The same in sites a; b; c | 98.64%; 95.60%; 99.42% | 98.95%; 96.45%; 99.73% |
| `proved_within_target` | 74.87% | 75.04% |
| `within_target`; the target is 99.99% | 99.9908% | 99.9990% |
| Error p99.9; largest | 5.8 us; 41.8 us | 6.4 us; 16.4 us |
| Reboot to 50 us, p99 | 0.40 s | 0.03 s |
| Server queue swell | 41x | 45x |
| Exchanges; dropped packets; largest packet lag | 190 million; 4,108; 0.73 s | |
| Acknowledged batches, all read back | 9,760 | |

All 2,160 misses were unanswered probes, 200 fewer than the target allows. All but one were in the site
whose hosts reboot. That one, on a host that never restarted, and the largest error are unexplained.

## Store, site and machine faults

`storm-short` ran on six equal shards with 4 cores each. In this order, the primary's machine was
destroyed and replaced with an empty one, the same was done to a standby, the new primary's site was
cut off, and a host machine lost power. The shards' `acknowledged` lines were then compared with a
`SELECT` on each store node, before any outbox was delivered.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Programs; store script | 410af97; 410af97 | b4a2c5c; before the fix | 9fd7201; 36f6dc1 |
| Seed; partition | 2; site a for 60 s | 3; site b for 150 s | 3; site b for 150 s |
| Acknowledged batches | 712 | 600 | 715 |
| Lost batches | 0 | **149** | 0 |
| Retries that found their row | 6 | not read | 6 |
| Worst host's coverage; backward steps | 100%; 0 | 100%; 0 | 100%; 0 |
| `within_target`; largest error | 99.94%; 10.6 us | 99.86%; 8.5 us | 99.82%; 11.5 us |
| Verdict | incomplete | failed | incomplete |

In runs 1 and 3, every node had each batch exactly once. The score named the lost shard, as in
`shard 2 (hosts 1333-1999) did not finish: no batch after 104, and no probe after 6h8m43s`, and the
exchanges that each remaining shard lost. The count of run 2 is from the bench's own read-back.

The second run found a real loss, and the bench reported it. When the partition healed, the former
primary's Patroni still saw itself as the leader, overwrote the leader key and promoted its old data.
The real primary stepped down. Both promotions had chosen timeline 5, so the standbys could not
follow and nothing more was acknowledged. The independent check had meanwhile found the same kind of
loss with a paused primary; [patroni-fencing.md](patroni-fencing.md) has the fix. The third run
repeats the second with that fix, and with the same seed, roles and fault schedule.

## Power losses

Three machines with 2 cores each ran a PostgreSQL node and `tests/system/power_loss.py load`: 100
daemons, and a stream of bench runs into SQLite and into PostgreSQL. A power loss killed all programs
and dropped the unsynced writes of the state disk. The records were on another disk.

| | Round 1 | Round 2 |
| --- | --- | --- |
| Daemon and store code | 7fd55a0 | 9fd7201, with the store script of 36f6dc1 for the last 8 outages |
| Outages | 30 of one machine, 6 of all three | 15 of all three |
| Machine power losses | 48 | 45 |
| Saved calibrations checked; lost | 4,800; 0 | 4,500; 0 |
| SQLite batches checked; lost | 143,574; 0 | 106,680; 0 |
| PostgreSQL batches checked; lost | 32,301; 0 | 16,938; 0 |

The negative control ran the same programs under `libeatmydata`, which disables `fsync`, on one of
the machines. It lost 640 of 640 calibrations and all 4,844 acknowledged batches: after both rounds
its SQLite file was no longer a database. PostgreSQL had no such control.

The method has two limits. On these disks any `fsync` also persists all renames, so it cannot detect
a missing directory `fsync`. The kernel keeps its boot ID, so the daemons saw a lost page and not a
new boot.

## The independent check

Two machines with 8 cores each ran the `servers`, `hosts` and `benches` roles of
`scripts/check-promises.sh`, with the servers on loopback. Three with 2 cores ran PostgreSQL. The primary was
cut off from 5 to 50 s. Both host machines lost power at 55 and 102 s, and all three store machines at 82 s.
The roles drew new seeds for their own faults in each run.

| | a876f9d | b90c430 |
| --- | --- | --- |
| Verdict | **failed**: promise 2 | passed |
| Answers, on 68 hosts | 1.41 billion | 1.40 billion |
| Periods compared with the control host; `honest_bound` violations | 1,439; **1** | 1,474; 0 |
| Host faults, with no backward step | 2,298 | 2,322 |
| Restarts after a reported save, none lost | 787 | 756 |
| Acknowledged batches in SQLite; in PostgreSQL; none lost | 2,568; 2,145 | 2,675; 2,225 |
| Largest error under the `short-path` liars | 47.3 us | 6.0 us |
| Half-second windows with an error over 20 us under them | 911 of 1,190 | 0 of 1,229 |

The violation was an error of 43.3 us, inside its own interval, while the control host's widest bound was
42.5 us. Two liars that were 60 us ahead and hid up to 100 us of delay each way had pulled the estimate to the
end of the interval. The daemon logged both as self-contradictory, but the point estimator did not use that
verdict. The records of two earlier runs have the same errors, up to 45 us. b90c430 removes such servers from
the offset vote; see [restarts-and-near-liars.md](restarts-and-near-liars.md).

Liars that stay consistent can still move the estimate inside the bound. In the second run, the `drift` liars
came closest to a violation: 37.8 us against 43.4 us.

### Combined faults

A later run added groups, source ports, NTS and the NIC mock to the same five machines, and a sixth with 4 cores whose
system clock was stepped and slewed. The primary was cut off for 40 s, both host machines lost power twice, the sixth
once and all store machines once, and then a host machine and a store machine were cut off for 20 s.

It passed with 1.41 billion answers on 86 hosts, 3,213 host faults, 1,009 restarts after a reported save and 2,284
acknowledged batches. The estimator was that of 26cb69c.

A first attempt failed `exit_code`. It reused the store's URL after a power loss, which had dropped the password file that
`postgres-cluster.sh url` writes. Nothing acknowledged was lost. Repeat `url` after a power loss, like the other commands.

## Other findings

- Patroni needs `python3-idna` to verify a named node's certificate. The tests use numeric
  addresses, so the package list lacked it.
- The first power-loss setup polled servers on other machines. No daemon synchronized or saved,
  correctly: a 2 ms round trip gives a bound over 1 ms. The servers moved to loopback.
- Every shard reads the whole run back. With 48 shards and 118 MB, that took 2 minutes on a primary
  with 2 cores. Each shard holds a connection, and PostgreSQL allows 100. Neither was changed.
- Shards that create the tables at the same time log a duplicate-key error, and the retry succeeds.
