# Snapshots of the warmup

## The problem

The unscored warmup is 73 to 79% of `storm` and 97% of the short scenarios, and a shorter one changes the score. So a
further run should start from a saved fleet, with a bit-identical score. The fleet's state is the private data of the daemon,
the estimator and the world model: about 330 types and over 700 members, which change in most commits.

## How to capture the state

| Option | Result |
| --- | --- |
| The daemon's calibration file, as the live bench uses | A restart, not a continuation: it omits the poll schedule, the packets in flight and the whole world, so the score differs. |
| A serialization library (cereal, Boost.Serialization) | A member list in each of those types, most of them in `src/`. A forgotten member changes the score silently. Not built. |
| Reflection (Boost.PFR) | Aggregates only: no private members, virtual functions, references or `std::function`. Not built. |
| A process that stays alive and forks, or CRIU | The first keeps gigabytes resident and ends with the session; the second needs privileges. Not built. |
| A heap image, with pointers relocated by a scan | Unsound. A program loads near 0x5555'5555'0000, which is also a counter value after 26 hours. |
| **A heap image at a fixed address** | Chosen. No member list, no change in `src/`, and about 1,200 lines with the cache. |

`curlew-bench` replaces `operator new`. Inside a `HeapScope` it allocates from one mapping that also holds the allocator's
state, so a copy of the used part is the whole fleet. The program is not position-independent, so virtual tables keep their
addresses, and the key has the build IDs of the program and its libraries. That costs the bench the address randomization of its own code.
The product's programs are unchanged.

One heap serves the fleet, not one for each host. The server queues couple the hosts, so a subset of them is no valid state, and
a host's image is small enough: 81 kB in `storm`, 142 kB in `storm-realistic-short`.

The image is correct if nothing in it points outside. Code that the simulator runs must therefore follow these rules:

| Rule | What enforces it |
| --- | --- |
| The fleet keeps no reference to its caller | `SimulatedFleet` copies its arguments. Runs with `configure_host` or observers use no snapshot. |
| No static or `thread_local` object owns memory from `new` | A heap with a leftover block stays mapped, and `ReleasesHeapAfterEachRun` fails. A heap whose scope releases outside memory is not saved. |
| No pointer into a shared library, a stack or `malloc` memory | Only a test: a second process, with other addresses, loads the snapshots of random scenarios. Such a pointer would almost always crash the run, but nothing proves that. |

The sanitizers' builds keep their own `operator new`, except in `snapshot_test`, which passes under ASan and UBSan.

## Events after the warmup

A snapshot for only the identical scenario would be no better than a stored score. But the models read all events in their
constructors, and some look ahead: the second estimator of `HonestBound` starts four minutes before a lie, a stale disk is copied an hour
before its restart, and relays run two minutes ahead.

So every run, with or without a snapshot, starts on a scenario without the later events and the duration (`WarmupPlan`), and appends
them 15 s to 7 minutes before the warmup ends. The key is the text of that shorter scenario. What the fleet has not seen cannot affect it, so
the two scores are equal by construction. Kinds of event are deferred only if they are on a list; a new kind is part of the key.

A second random test compares this with a run that knows all events from the start. It found two errors of the first version: no
probe was ever taken, and an appended event reset the poll rate of the background hosts. Since then 400 scenarios agree, and 300 across
processes. A later test found a third, with servers that take 1 s for each request: a reply is computed when its request is sent, so one that
queued for over 15 s missed an outage that started with the scored part. The first part now ends before any queue reaches that far.
A fixed margin of a packet's lifetime would have cost every run two minutes, and an unbounded queue can exceed it.

The live bench's warmup uses no snapshot. Its daemons learn their servers' ports, which differ in each run.

## Costs

`storm` with 4,000 hosts on 32 idle cores, before the other speed work of this release. The times are sums over the epochs, in seconds.

| Phase | Cold: half of the threads, 90%, the last | From a snapshot |
| --- | --- | --- |
| Hosts | 70.8, 71.1, 71.6 | 21.3, 21.3, 21.4 |
| Server queues | 1.19, 1.38, 1.62 | 0.27, 0.32, 0.35 |
| Saving or loading 2.1 GB of heap, 323 MB on disk | 0.26, 0.26, 0.26, after 0.17 on one thread | 0.11, 0.11, 0.11 |
| On one thread: planning epochs, storing and scoring results | 0.4 | 0.3 |
| Whole run | 74.2 | 22.2; another run took 23.4 |
| Share of the threads' time in tasks; the rest is waiting at a barrier | 96.2% | 96.8% |
| Least possible: the tasks' time over 32 | 71.4 | 21.5 |

The last thread of an epoch is last by one host's task, about 1 ms. Nothing worth removing keeps cores idle here, and the disk is
never waited for. Saving takes 0.4% of the cold run's CPU time, and loading 0.5% of the other's. What remains is the scored part itself,
which is 32% of the cold run: it has probes, history, refinement and a second estimator.

`twelve-sites` does leave cores idle. Its relays run first, in twelve times as many epochs as the hosts.

| Change | Result |
| --- | --- |
| Run the relays' next epochs beside the hosts' epoch, on a copy of their recordings | Failed, and reverted. With 1,000 hosts, 20.4 s (19.9 to 20.4) against 19.1 s (18.6 to 19.7) on 8 threads, and 15.1 s against 11.3 s on 32. The guess that the relays' machines were the serial part was wrong. |
| Serve background load on all workers | The queues ran on one thread whenever the simulated machines sent few requests, although each server also has thousands of background hosts. That was 17 of 68 CPU seconds with 400 hosts. The gain on idle cores is not measured. |

`benchmarks/release` gave these CPU times over those of 0.5.0 from cold, on a busy machine, as medians of three alternating runs. Both targets
are missed. A snapshot removes all that it can; the scored part would have to be 2.5 and 2.2 times as fast.

| Scenario | Cold, with saving | From a snapshot | Target | Snapshot over cold |
| --- | --- | --- | --- | --- |
| `storm`, 32 hosts | 0.70 | 0.25 | 0.1 | 0.36 |
| `storm-realistic-short`, 16 hosts | 0.85 | 0.043 | 0.02 | 0.050 |

On an idle machine, the final code with 512 hosts gave 0.82 and 0.26 for `storm`, and 0.80 and 0.036 for the short scenario. The first rose because a change of the bound was [reverted](simulation-cost.md).

| Compression of a 127 MB heap | Ratio | Compress, MB/s | Decompress, MB/s |
| --- | --- | --- | --- |
| LZ4 | 5.9 | 1,550 | 7,200 |
| **Zstandard 1** | 7.8 | 540 | 1,400 |
| Zstandard 3 | 8.1 | 330 | 2,100 |

All are under 1% of a run, so size decided.

Memory is the price. The heap does not merge free blocks, and all hosts' vectors grow at the same time. With 200 hosts, 64 MB were in use
in a heap of 142 MB, and the process peaked at 318 MB against 147 MB with `malloc`. Splitting large free blocks and sharing free
lists sooner gave 127 MB and 267 MB. With 4,000 hosts the peak is 3.5 GB.
