# Waits and copies between mergers and readers

**Problem.** In 0.6.0 a reader examined one slice at a time and waited for every merger, so [one slow server](bug-slow-merger-server-delays-readers.md) delayed all readers without a limit.
[A path that blocked](bug-blocked-merger-directory.md) stopped them and the peers. A download had [4 s for each 4 MiB](bug-slow-link-never-downloads-slice.md), one request at a time. A copy began after the merge and its sync.

**Invariant.** Starting or examining a read of a merger never blocks, and each merger has its own connections or threads. A read fails after 2 s without a byte, or 4 s for data, and a retry continues after the last byte.

| Part | Mechanism |
| --- | --- |
| Manifests | A merger is *slow* once a manifest takes over 0.5 s, until one takes less. A reader then takes what it would take if that merger were unreachable, and examines the late answer as a possible revision. A new slice's job skips it, and is repeated as a check. |
| [Quorum](stream-readers.md) | A conclusion that needs one waits for every answer. If a slow merger counted as unreachable there, the events that only it has would become a false gap. |
| Reader | It reads up to 16 slices and 16 revisions at once, fewer with over 2,000 sources, and downloads two slices or 32 MiB of each kind. After a merger's outage it repeats only the slices that it read meanwhile. |
| Download | Four requests of 2 MiB are in flight. If one takes 0.5 s, another copy gets the same request, and the faster merger continues. The delay doubles each time, because the reader's own link may be the limit. |
| Part of a slice | The reader fetches the directory, and then only the segments of its interval, each checked before any output. Layers are still fetched whole. |
| Copy | The status names each running merge's output and size. A holder follows it in a temporary file, then fetches the rest under the final name and compares the checksum with the manifest's. |

## Where the time goes

**The second copy.** One slice of 200 million events (255 MB) from 100 uneven sources, on two mergers of two threads, over TLS, with the disk's sync. The figure is the time from the owner's manifest to the copy's, for seeds 11, 12 and 13, run alternately.
Every event was checked. The machine had a load of 50 to 560, so the merges took 1.7 to 7.6 s. The run without streaming is the same build behind a server that denies `.temporary`. The link was limited with `tc` in a network namespace.

| Seconds | Loopback | 1.2 Gbit/s | CPU time of the copy |
| --- | --- | --- | --- |
| a68c3bb6: serial requests, no writeback | 0.82, 0.71, 0.80 | 1.99, 2.02, 1.99 | 0.39 to 0.50 |
| Pipelined, written back, one checksum | 0.46, 0.46, 0.64 | 1.98, 1.97, 2.00 | 0.33 to 0.45 |
| Also streamed | 0.35, 0.29, 0.33 | 0.59, 0.76, 0.53 | 0.33 to 0.44 |
| Limit without streaming: the bytes at the link's rate | | 1.70 | |

The second and third rows used an HTTP client on OpenSSL, which libcurl later replaced again. With libcurl, at 1.2 Gbit/s and seeds 21 to 23, they are 1.96, 1.99 and 1.98 s, and 0.62, 0.56 and 0.80 s,
with 0.51 to 0.62 s of CPU time, which is no less than before. Streaming alone saves a third on the loopback and two thirds on the slower link. Up to 0.3 s of what remains is the age of the status:
a heartbeat of 200 ms and a poll of 100 ms. Slices of 2 GB were not measured. At 2 to 2.4 ns of CPU time a byte on this loaded machine, the copies of 16 GB/s need 32 to 39 cores. The profile of that time was not taken.

**A server that takes 1.2 s for each request**, one of two, after 45 s:

| Seconds behind | 0.6.0 | Now | Now, with that server down |
| --- | --- | --- | --- |
| A reader of both mergers | 29, and growing | 2.2 | 0.7 |
| The other merger's copies | 22, and growing | 2.2 | 0.7 |

## What failed, and what was rejected

- **Threads alone do not isolate a path.** The reader finished, but could not exit: one thread waited uninterruptibly in `d_alloc_parallel`, behind a merger's lookup of the same name on the blocked mount. That also kept its standard output open.
  A child process now looks up each name that `RESOLVE_CACHED` does not find. Before Linux 5.12 the hang remains.
- **Output during the download** would save up to half of the latency of a reader of one slice. But if the only copy then vanishes, by a revision or a merger's death, the reader has output half of a slice and must fail. Today it waits for the next revision.
  Prefetching gives a continuous reader the same overlap, and readers of parts divide both times.
- **A takeover from a peer with a slow server** would make an overloaded network cause duplicate merges.

## Still waiting for a slow merger

- A reader's start waits for every status, and its exit at `--to` for the running requests: one request, or 2 s for a merger that blocks. Otherwise a short read would take a stale copy because of one late answer.
- A merger reads one peer's observations at a time, so a slow peer delays the others' by one request in each round.
- A slice that only the slow merger has arrives at its speed.
