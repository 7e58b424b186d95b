# The sources of the live stream

## Problem

A merger takes every n-th slice from 4,000 hosts that serve static files. For one slice it needs each host's blocks, and must know
whether more can come. Format 3 had only a synced size and a watermark in each block header. Nothing showed a writer's death, or
spoke for a writer that does not exist yet.

## The index

| Option | Requests for a source and a slice | Why not |
| --- | --- | --- |
| Bisect the block headers over HTTP | About 20 for a file of 1 GB | One late event widens the disorder, and so every later range. |
| Each merger follows each file | 1 | Each of n mergers reads all the bytes, so nothing scales. |
| One listing of offsets by time | 2 | It grows by 200 KB an hour for each writer, and is read for each slice. |
| **A listing of the last seconds, and pages of 30 s** | 2; a backlog adds a page for each 30 s and reuses the listing | |

Only the last was built; the other counts are on paper. The publisher indexes blocks by the times of their events, so a late event
adds one block to its own slice and changes no other. The index is a union of ranges, which is idempotent. A restarted publisher
therefore indexes again from any checkpoint, and a merger unites a listing and a page that overlap. Counts of events were left out for that reason.

**Invariant: a listing has every block that is expected before its watermark, or a gap for it. Whatever a later listing adds there is
in its late changes.** `index_model_test.cpp` tests it with random late events, rotations, deaths and restarts. An empty disk, a damaged block,
a file deleted too early and a pruned page are all the one case "gap".

- A new index starts at the publisher's start. Starting at the first event would let one late event on an empty disk vouch for lost time.
- A writer's lock is held by a mapping with `MADV_DONTFORK`. On a descriptor, a forked child would keep it and stop the host's watermark.
  A classic POSIX lock would end when the application read its own file.
- Writers synced at a random phase, so a slice waited up to 0.5 s for the last of them. They now sync 8 ms after their watermark passes
  a multiple of 0.5 s, with the same number of syncs.

## Retrieval

`benchmarks/stream/run.sh fetch` with 4,000 sources over TLS, each on its own connection, on a loaded machine. Times are CPU time.

| Change | Listing | Range of 63 KB |
| --- | --- | --- |
| One multi handle | 169 to 190 us | 310 to 334 us |
| 64 connections for each handle, because libcurl 7.88 scans them all after each request | 82 to 91 us | 213 to 253 us |
| Huge pages for the ranges | The same | 190 and 296 us: within the noise, although page faults were a tenth of the profile |

The least is about 15 us for a request's system calls, and 0.5 ns a byte for one copy and AES-GCM at the measured 3.6 GB/s: 45 us for such a
range. What remains is spread over the kernel (39%), allocation (22%) and libcurl (22%), on connections whose 60 KB of state have left
the cache. Getting closer means an HTTP client of our own.

Failures:

- **Deadlines that included the merger's own queue.** A timeout closes a connection, and a handshake takes 4 to 5.7 ms. The first full
  run timed out, reconnected and took 116 core-seconds instead of 88. A deadline now starts when the thread has capacity for the item, and a request stops
  counting as active after idle time, not wall time.
- **Concurrent slices opened several connections to each source**, each with its handshake and memory. All of a source's requests now share one limit.
- **`ssl_ecdh_curve X25519` in nginx.** Half of a handshake was P-384, which the test machine's OpenSSL configuration prefers. The setting
  added a round trip and saved a fifth. The groups are left to the system's policy.
- **The benchmark gave all hosts one clock identifier**, so the merge ordered them as the threads of one host, a path that a fleet does not take.

## The whole stream

`benchmarks/stream/run.sh local` on an otherwise idle AMD EPYC with 32 cores: 4,000 uneven sources over TLS, files in memory, every event checked.

| Run | Result |
| --- | --- |
| Backlog of 1.6 billion events, 4 threads | 105 and 112 core-seconds: 14 to 15 million events each. A third run gave no result within the 50 s allowed for generating, merging and checking. |
| The same, less the 33 core-seconds of a run without load | 45 and 49 ns an event: 20 to 22 million, against the target of 30 |
| Peak memory in that backlog, with the setting at 2,048 MiB | 2,142 MiB; 296 MiB without load |
| Live, 10 million a second, 4 threads 75% busy | p50 1.23 s, p99 1.44 s. Before the aligned syncs and the faster kernel: 1.59 and 1.77 s. |
| Live, 20 million a second, 8 threads 53% busy | p50 1.59 s, p99 1.76 s; before: 1.98 and 2.15 s |
| Live, 20 million a second, one of two mergers with 5 threads killed | p99 4.93 s; the survivor was 62% busy |
| Live, 20 million a second, 4 threads, load starting 9 s after the launch | p99 3.9 to 5.0 s in three runs: overloaded, with the handshakes still running |

The other live rows are single runs of 10 s. Live load costs 210 to 300 ns an event, because a source's block has only 50 to 100 events, and
the 7,600 requests of a slice take about 0.7 core-seconds whatever its size. In the backlog, retrieval is about 6 ns an event by the table above, and the
merge most of the rest.

The run without a result did not recur in five runs of 400 million events on a loaded machine, which took 26 to 42 s each. The other two runs
needed at least 26 s of their 50 for the merge alone, so it may only have been slow, or have met the collapse below. Its cause is not established.

## Overload

On a cluster, 8 mergers with 4,000 sources took 85 s, against 25 s with `--source-timeout 20s`. Every source answered, but hundreds passed the
fixed deadline. Their connections closed, and the new handshakes kept up the load. Now each answer renews the timeout while 8 or more sources are
unfinished. Without that minimum, one slow source with many ranges could delay every slice by 20 timeouts.

| Two mergers, 4,000 sources behind one nginx worker; one run each | Time | Connections |
| --- | --- | --- |
| Fixed deadline | No result in 100 s | 102,022 |
| Renewed timeout | 37 s | 8,011 |

## Handshakes

A connection takes 5 to 5.9 ms of the merger. The shares are from a profile of 1,000 connections.

| Part | Share | Decision |
| --- | --- | --- |
| Three multiplications on P-384, which OpenSSL 3.0 does with generic code | 60% | The group is the system's policy, so it stays. |
| Reading the client's key and certificate | 13% | Not cached. That needs OpenSSL's context behind libcurl, and a renewed certificate would need a restart. |
| Verifying the server | 10% | |
| Without `--ca-file`: parsing the system's 144 authorities | 33 ms and 0.8 MB more | libcurl shares a parsed bundle within a multi handle only if no directory of authorities is set, so the directory is now unset. 200 connections fell from 7.5 to 2.6 s and from 194 to 71 MB; the rest is once for each handle. |

## Losses that the publisher cannot see

A restarted publisher took its downtime as idle, which is wrong if files came and went, or if the disk went back in time.

| Option | Result |
| --- | --- |
| A gap for every downtime | Each upgrade or reboot would stop the readers. |
| **A writer registers with an empty file** | It outlasts `rm *.stamps`. The publisher deletes it once the writer's end, or its gap, is durable. |
| An identity file in the index, against restores | A restore in place leaves such a file unchanged. |
| **The listing's modification time follows from its birth time** | No copy preserves that, and it needs no further write or new format. A [snapshot](stream-rollback.md) does preserve it. |

A review found these too, and each has a test in `publisher_test.cpp`:

- A new writer started at the published watermark, so a chain of overlapping short-lived writers held it forever. It starts at the host's watermark of the previous scan.
- Watermarks only rose, so after one estimate that was an hour ahead, an hour of slices was complete before its events.
- A file that was briefly unreadable counted as deleted, which pruned its pages and left a permanent gap.
- A writer at its limit of open files had no lock, and looked dead.
