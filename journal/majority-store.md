# Results on a majority of plain stores

## Problem

Release 0.5.0 replicated results with Patroni, etcd and 3,600 lines of patches and repairs. It had 55
bug entries. After one fault, commits waited for 20 to 64 s, and sometimes for the third node. Two open
bugs could hide or lose a batch. Behind PgBouncer, a crash lost 2 of 18 acknowledged batches, because
`synchronous_commit` was a session setting.

The cause was a mismatch. Physical replication orders writes and copies pages, including damaged ones.
Batches are immutable and checksummed, so they need no order, and any intact copy is right.

## Invariant

A batch is acknowledged once a majority of distinct stores has committed it, and a read is their union.
A read that cannot prove its completeness says so and fails.

## Measurements

`benchmarks/store/compare_stores.py` submits 50 batches a second, and then a burst of 1,000. These are
three alternating runs of each case, on 32 cores at a load of about 50, with all nodes on one busy disk.

| Case | 0.5.0: longest commit of each run (ms) | Majority |
| --- | --- | --- |
| Kill the primary, or store 0 | 31,691; 32,337; 34,485 | 95; 97; 224 |
| Kill the synchronous standby, or store 1 | 1,015; 2,116; 3,078 | 51; 677; 681 |
| Kill the third node | 55; 61; 102 | 42; 53; 55 |
| Pause the primary, or store 0 | 34,491; 36,001; 37,180 | 59; 74; 316 |
| Pause the synchronous standby, or store 1 | 19,937; 20,922; 22,866 | 42; 62; 90 |
| Pause the third node | 90; 108; 125 | 48; 161; 234 |
| No fault, 18 runs | 49 to 351 | 40 to 895 |
| No fault: median commit | 12.5 | 8.1 |
| No fault: batches a second | 90 | 166 |

Six of the majority's 18 faulty runs had a commit over 100 ms, and so did six of its 18 healthy phases.
To tell the disk's stalls from the design's, the same cases ran on tmpfs: the longest commit of 18
faulty runs was 69 ms, against 66 ms without a fault. Nothing in the sender waits for a lost store.

A commit has one flush in its path, where the cluster had two in sequence, and one round trip, where it
had two. The gain in latency was not split between these.

## Choices

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Durability behind a pooler | `BEGIN`, local settings, the insert, `COMMIT` and the check of `fsync` in one libpq pipeline. By itself this took the loss from 2 of 18 to none. | Separate statements take five round trips. |
| A damaged row | Add a copy under another `copy_index`. | An update through a damaged index [overwrote another batch](bug-delivery-overwrites-other-batch.md) in an earlier release. |
| A store that was down | It resumes at the first unacknowledged batch, and a repair adds the rest. | A queue for each store grows without limit, and its backlog delays commits when a second store fails. |
| Where a run records its stores | A table in each store | In the header, a backup file would demand three stores for ever. |
| What identifies the set | The number of stores, with names for the message. Identifiers only refuse aliases. | A replaced store has a new identifier, and one that is down at the start has no known one. Names differ between machines. |
| Group commit | Only in a repair | The external check counts one flush for each acknowledgement, and a bench sends about one batch a second. |
| Finding differences | Compare each start's count and last sequence, and list only the runs that differ. | The first version listed every key. With 200,000 batches in three files, a short run took 5.5 s and 350 MB; now 2.1 s and 26 MB. |
| Connecting | Asynchronously, so that a command can leave a silent store behind | libpq's blocking call ignores a stop request for 3 s. It remains as the fallback for a URL with several addresses, which only it tries in turn. |
| The server's identity | A self-signed certificate, and SCRAM with channel binding | A derived authority was only needed for etcd. |

## What went wrong

- Listing one run at a time trusted the index. After a stale or truncated table, PostgreSQL reused the
  slots, the old index entries led to another run's rows, and the reader reported a second start. Three
  cases of `test_results_damage.py` found it. The list is now filtered by each row's own run id.
- The benchmark first showed that 0.5.0 never recovers. That was the benchmark: process 1 of its
  namespace reaped no orphan, and Patroni waited for a zombie.
- An independent model tester flipped random bits in one of three SQLite files. A damaged `store_count`
  was copied to the intact stores by the next repair, after which every list failed, even with the damaged
  file replaced. A count above the number of names is now reported as damage of that store. A damaged key
  made `results repair` fail without naming the store to replace.
- `store_faults.py` first had disks of 200 MB, which PostgreSQL's log of up to 1 GB filled without a fault.

## Costs

- A list of runs, or the latest run, needs every store. 0.5.0 answered with two, and could be wrong.
- A store that PostgreSQL or SQLite itself can no longer read is not rebuilt automatically. The operator
  restarts it empty, and the next command fills it. Until then it counts as the one store that is behind.
- Damage inside a payload is found when the batch is read, or by `results repair`.
- A read verifies each batch in every store, with one query for each, in sequence.
  Listing 2,000 runs took 0.5 s in 0.5.0's one file, and takes 0.9 s in one file and 3.0 s in three.

## Closed

[store-read-without-last-copy](bug-store-read-without-last-copy.md),
[store-reused-key-before-repair](bug-store-reused-key-before-repair.md),
[store-two-current-nodes](bug-store-two-current-nodes.md),
[store-spread-catalog-page](bug-store-spread-catalog-page.md) and
[store-archive-backlog](bug-store-archive-backlog.md). The code and tests that the other `bug-store-*`
entries and [patroni-fencing.md](patroni-fencing.md) name were deleted with the cluster; commit 0f9d6d6b has them.

Two smaller bugs were fixed on the way. A libpq keyword string became the name of a SQLite file. And
SQLite allocates only the last block of each page that it maps from its `-shm` file, which raised SIGBUS
on a nearly full file system with 1 KiB blocks; its `mmap` call now allocates the whole range first.

## On an idle machine

Three runs each of `kill:0`, `pause:0`, `kill:1` and `pause:2`, at 21d92a34 on 32 idle cores: the longest commit under a fault was 2.7 to 5.9 ms, and
2.2 to 5.9 ms while healthy. The commits of over 100 ms above therefore came from the loaded disk. Release 0.5.0 was not timed on that machine.
