# The live stream: revisions as a lattice, without a leader

## The problem

The fleet makes 8 billion events a second. `merge` took finished files on one machine, at 11 million events a core-second, and under `tail -f`
one quiet host stopped all output. The stream has to spread over machines, continue without a host or a merger, and still end with exactly the
batch merge's events.

## The invariant

*Of each stamp file in its manifest, a revision of a slice has exactly the slice's events that precede one offset.* Revisions are therefore vectors
of offsets, and any two have a least upper bound, which takes each file from the revision that has more of it. That needs no stamp file, so it
works after their deletion. A source's state (missing, gap, complete) only rises, and joins in the same way.

One function, `update_slice`, is the first merge, the revision, the takeover, the copy and the repair: it joins the revisions that it can read,
adds the blocks beyond their offsets, and stores the result if that is new. The scheduler only says when and where to call it, so a wrong guess
about who is alive costs time and nothing else.

`StreamModelTest` runs both on 500 random worlds, with kills, pauses, partitions, old and empty disks, lost indexes, damage, late events and deleted
files. It checks every stored revision against the ground truth, and the final ones for every event. Of five faults put into the code on purpose, it found
four. It missed the removal of the check after a peer was briefly unreachable, which the peer's list of changes nearly always covers.

## Options

These were compared on paper.

| Question | Rejected | Chosen |
| --- | --- | --- |
| How a merger finds its slice's bytes | Reading every block header: each of n mergers reads all bytes, so nothing scales. Bisection: about 15 requests for each file, and the disorder total hides every late event after the first. | The host indexes its blocks by time, and lists late changes |
| What a merger remembers | A cursor in each file, with the pending ranges: a slice whose owner is dead cannot be rebuilt from that, and the cursors need a checkpoint | Nothing. The manifest has each source's listing version, so checking a slice takes no request to a host. |
| What a revision stores | Only the added events: cheap after a host's outage, but each reader must merge layers, and a join needs them all | The whole slice again. A host that was away for a time costs that time's merging again. |
| Where `uncertain` is computed | In the reader, across slices: it would hold back each slice's tail, and cost every reader the marking | In the slice, from blocks within 1 ms plus the bound of its edges |
| When a host may delete a file | A position that each merger publishes: it is wrong as soon as a disk is lost or an event is late | `list-merged` counts the file's events in the manifests |
| Copies | One, since any slice can be recomputed: no longer true once files are deleted | Two by default. A copy is the same join, without the sources. |
| When to stop waiting for a host | A deadline for each slice: one dead host delays every slice by it | When its watermark is older than the timeout, which delays only the first slice |

## Against a broker

| | Kafka, with one partition for each host | This design |
| --- | --- | --- |
| Order across hosts | None. Consumers still need this merge, with watermarks and a rule for late events. | The result |
| Traffic at 8 billion events a second, in blocks of 2 bytes an event | 16 GB/s in, 32 GB/s between three replicas and 16 GB/s to the mergers, and then as much again for the merged topic | 16 GB/s to the mergers, and 16 GB/s for the second copy |
| Disk writes | The host's spool, three for the input and three for the output | The host's file and two for the output |
| A consumer of every nth slice | Partitions go by host, so it needs a second topic keyed by time, and thus the same index | One range for each file |
| A late event | An appended correction, which each consumer must apply | A revision, which a later reader gets in place |
| A host that is cut off | Its producer needs a spool on disk, which is what a stamp file is | Nothing further |
| Coordination | A controller quorum, partition leaders, group rebalancing and transactions against duplicates | None |
| A host's disk dies | It loses only what was not acknowledged, typically milliseconds | It loses what was not yet merged: about a second, or all of an outage |
| Latency | Tens of milliseconds to the broker, and then the same watermark | Polling, and a sync twice a second |
| Connections | One from each host | One from each merger to each host, and two requests a host for every slice |

The broker wins on the last three rows, and on its tools. The cost of the requests is this design's real limit: it sets the smallest useful slice.

## Measurements

All have 4,000 uneven sources. These are from a machine with a load of 60 to 110 on 32 processors, so trust the ratios.
[Performance](../docs/performance.md) has those from a quiet one.

The least that an event could cost is about 20 ns: 11 to 20 for a plain loop that decodes and sorts, and 3 to decrypt and store its 2.8 bytes. Each slice adds 8,000
requests, of about 90 us each.

| Run over TLS, four threads | List | Fetch | Wait for a thread | Merge | Store and sync | Result |
| --- | --- | --- | --- | --- | --- | --- |
| Live, 8 million events a second, mean of a slice | 111 ms | 148 ms | 0 | 226 ms | 12 ms | Median 1.55 s, p99 1.91 s, with a start 650 ms after the slice |
| Backlog, slices of 50 million events, seven at once | 0.8 s | 1.2 s | 2.9 s | 7.1 s | 0.04 s | 126 ns of CPU time an event, with the handshakes |

The output was in memory, so these show nothing about a disk. A backlog is busy and not waiting: of its CPU time from directories, 68% is the merge kernel, 19% the
operating system (half of that clears new pages), and 4% Zstandard. No function of the scheduler or the manifests is above 0.5%. At the live edge, the last
host's watermark decides when a slice can start.

At 12 million events a second and a load of 70 to 95, the p99 was 6.7 and 4.9 s: the generator was itself over a second late, so slices were sealed and merged twice.
With 400 sources and 20 million events a second, one of three single-threaded mergers was killed, and the p99 was 3.9 s, of which 3 s are the takeover timeout.

| Change | Before | After |
| --- | --- | --- |
| In a backlog, several merges at once on one thread each; 120 million events from directories | 10.1 and 10.6 s; 16.6 core-seconds | 5.6 and 5.1 s; 14.3 core-seconds |
| Writers sync on multiples of 500 ms, and a slice starts then | 650 ms after its end | 180 ms |
| Fixed thresholds for `malloc` | 14.8 and 13.9 core-seconds | 13.9 and 13.9: within the noise |
| A different clock for each of the benchmark's hosts, as in a real fleet; not a gain of the product | 100 ns an event | 52 to 64 ns |
| Failed: the batch merge's thread pipeline in the reader, 120 million npy records through a pipe | 4.2 and 4.7 s | 8.5 and 8.6 s; reverted |

On a quiet machine, 1.6 billion events over TLS took 105 and 112 core-seconds, of which 33 were the start. That is 20 to 22 million events a core-second
after the start, and misses the target of 30. [Later changes of the kernel](merge-kernel.md) gave 30 and 48 million.

A reader decodes an event in 7 ns, and a pipe takes 15 ns more for its 40 bytes. The Python iterator gets 28 million events a second.

## What went wrong

- The first comparison with the batch merge differed in `uncertain`. One converted stamp clears a file's clock identifier, and the batch merge applies
  the file's last identifier to its earlier events too. Both flags are sound. Matching would revise every slice of the file, so the manual names the exception.
- Offsets alone do not order revisions if a source has omitted a damaged block and is repaired later. The order now starts with the merged bytes, and a
  gap becomes complete only if no block was skipped.
- Retention used the system clock alone, so a clock that jumped ahead would have deleted the only copies. It now also needs a source's watermark.
- A local manifest that could not be opened counted as absent, and its replacement could have lacked deleted files. Only proved damage counts so now.
- The bounded set of queued slices could exceed its bound through erasures. Its random test found that.
- Four jobs that each fetched 140 MB on one thread made each other time out, and sealed slices without healthy hosts. The timeout now grows with all pending bytes.
- A timeout closes a TLS connection, and 4,000 handshakes take 15 to 22 core-seconds. On an overloaded machine, timeouts and handshakes then fed each
  other: no event was lost, but the p99 was 31 s. Deadlines now exclude the wait for the merger's own threads, and the first contact is made once, with 5 s.

## The questions for a cluster

One machine cannot show whether mergers scale when they share nothing but the network, or what survives a loss of power. Eight machines serve the 4,000 sources, eight merge, and one reads.

The machines have 8 virtual cores, differ in speed by up to a factor of two, and send through a tunnel that uses those cores. Each merger has 4 threads. The backlog is 4.8 billion
events of 48 s, on real disks. Both reads of it found every event once and in order.

| Mergers | Build and options | Elapsed (s) | Core-seconds each |
| --- | --- | --- | --- |
| 1 | 399fa902; 0f6644d0 | 102; 96 | 489; 375 |
| 1, the start alone | 399fa902 | 12 | 38 |
| 8, the start alone | 0f6644d0 | 14 to 15 | 28 to 37 |
| 8, one copy | 399fa902 | 91 | 138 to 162 |
| 8, one copy | 399fa902, `--source-timeout 20s` | 25 | 63 to 78 |
| 8, one copy | 0f6644d0, which renews a timeout while other sources answer | 41; 37; **over 90**, stopped | 70 to 106 |
| 8, two copies | 0f6644d0; the mergers started up to 15 s apart | 42, and 57 for the first to start | 83 to 110 |

**Eight mergers give 2.5 times one, or 3.4 times without the start; the target of 6.5 is missed.** With the long timeout they gave 4.0 and about 8 times, in one run.
So the division of the work scales, and the timeouts did not. [A later change](stream-overload.md) replaced them. A merger takes 70 to 94 ns an event here, against 47 on the quiet machine. Its nodes spent a quarter of their cores in the kernel.

| Where an eight-merger run's 37 s go | Limit | Measured |
| --- | --- | --- |
| Start: 4,000 handshakes for each merger | About 1 s, at 1 ms each on 4 threads | 14 s. The source machines were at most half busy. |
| 600 million events for each merger | 2 s, at the kernel's counted 12 ns on 4 threads | 23 s; 11 s with the long timeout |
| Half, 90% and the last of the mergers finish | | 36.4, 36.8 and 37.3 s. Each waits for the whole stream before it exits, so this hides the tail. |

**Power losses.** Three mergers with two copies took 20 million events a second from 200 sources for 50 s. One merger's machine lost power for 12 s, and then one machine with 25 sources for 3 s.
The reader got all 999,159,856 events once and in order. Its latency was 10.9 s at the median and 11.6 s at p99, which misses 10 s. The reader ran near its own limit of about 25 million
a second, so it could not catch up after a wait; I did not establish which fault caused that wait.

**Not a valid test:** 4,000 live sources on those eight machines. Their 24,000 syncs a second made the generators up to 45 s late, and the sources on one machine later still.
That showed another cost: a source that keeps lagging had each slice revised 5 to 26 times. A reader there waited for a slice for two minutes after two mergers had completed it, which [is probably a stale warning](stream-overload.md#the-readers-wait-of-two-minutes).
