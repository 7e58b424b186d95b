# Retrieval from the sources: waits, memory and cost

This continues [the sources](stream-sources.md) and [the timeouts](stream-overload.md). All runs had 4,000 uneven sources over TLS with their files in memory, unless a row says otherwise.
They shared 32 cores with other work, at a load of 40 to 150, so trust the CPU times and the ratios more than the elapsed times. "Before" is a68c3bb6, whose retrieval is that of 45846d31; 0.6.0 cannot read the generator's newer index.

## Waits

*Every wait has a monotonic inactivity deadline and ends at shutdown. A retry keeps its progress and reloads its inputs.*

| Wait or input | Mechanism |
| --- | --- |
| A name lookup | It runs outside the request and outlasts it. Only a new connection needs a recent result, and a slow or failed lookup falls back to the previous one. |
| A name's addresses | The client gives libcurl one address at a time. libcurl's own connection timeout was not usable: it includes the handshake, which takes seconds when 4,000 start together. |
| Authorities and the client certificate | They are parsed once for the process. Each handshake compares the files' inodes, sizes and change times, so there is no cache period. |
| A call to many sources | Its timeout stands still while the awaited sources deliver. Progress cannot be saved for a later silence. |
| A slow median source | A new slice waits for it for at most 7 s, from the budget of 10 s that a backlog's waits already had. |
| A range | Pieces of 4 MiB. The blocks before a failed one are kept, and a listing overtakes the queued ones. |
| Shutdown | One flag ends all calls and the wait for watermarks, and the job stores nothing. |

Progress is counted for each source, over all calls, because a call can be queued behind an earlier slice's range on the source's only connection. It counts only up to the call's own last request, so later slices cannot keep a stuck call alive.

| Option for a slow majority | Result |
| --- | --- |
| A limit of 10 s for each call | Rejected on paper. Each slice would wait 9 s, and seven jobs would then finish fewer slices than arrive. |
| Any received byte renews the timeout | Rejected on paper. One host that trickles would hold every slice. |
| The shared budget alone | The first slice was 12.4 s late, with the refill and the timeout. |
| **The budget, and 7 s for each call** | See below. |

Seven live sources answered their ranges after 0.8, 2.5, 7 and, four of them, 20 s. Before, the merger stored 14 of 90 slices in 45 s, with delays of 20 to 37 s. Now it stores 87: the first 8.4 s late, and after 15 s each 1.0 to 1.5 s late.

The cost is more sealed slices if most sources stay slow and deliver under 20 MB and 1,000 answers a second. A slice whose listings and ranges are both slow can still use the whole budget, and be about 13 s late once.

## Memory and threads

A job had 1/(threads + 3) of three quarters of the limit, and a third of that for its blocks: 50 MiB of 4 GiB on 16 threads. So 97% of a slice of 800 million events (1.6 GB) went through a temporary file, in serial batches, and one thread checked all blocks.
Now all jobs share 5/8 of the limit. Each range is checked on the thread that decrypted it, and the merge decodes it in place. A new slice waits for the memory of other new slices, and never for that of a revision, which could be stuck on a slow host.

| Slices of 800 million events, 16 threads; three alternate runs | Before | After |
| --- | --- | --- |
| Retrieving one slice, seconds | 2.1, 2.2, 1.9 | 1.4, 1.3, 0.7 |
| Handshakes at the start, core-seconds | 44, 51, 57 | 24, 25, 21 |
| Peak memory for two such slices, with a limit of 8,192 MiB | 950 to 1,070 MiB | 4,430 to 4,510 MiB |
| Two sources with 150 MB each for a slice, without and with pieces on other threads; seconds | 0.26, 0.71, 0.35 | 0.15, 0.26, 0.38 |

The last row is within the noise of that load. The first rows' runs did not check the events. One checked run of `benchmarks/stream/run.sh local --rate 8e9 --duration 0.1 --slice-length 0.1 --threads 16 --lead 25`,
with the parallel merge and at a load of 39, took **2.0 s and 2,137 MiB** for listing, retrieving, merging and storing. Retrieval therefore does not overlap the merge of the same slice: its limit is 0.1 s of that,
at the 1 ns a byte that a large range costs on one thread.

## The cost of a request

CPU time on one thread, from `benchmarks/stream/run.sh fetch --slice-length 0.1`; three runs, in each of which the builds ran at the same time.

| Microseconds | Before | libcurl with shared TLS files (chosen) | Own client (f92ef73d) | Limit |
| --- | --- | --- | --- | --- |
| Handshake and first listing | 5,660, 6,080, 6,270 | 4,490, 4,840, 5,120 | 4,020, 4,200, 4,480 | About 3,200 with P-384; 260 with X25519 |
| Listing | 50, 74, 68 | 52, 75, 62 | 33, 33, 27 | 15 |
| Range of one slice | 66, 102, 89 | 70, 103, 92 | 40, 50, 47 | About 25 |

**The fixed cost of a request has not fallen.** A slice costs 0.5 to 0.7 core-seconds for 4,000 sources, plus 2 ns an event. That is within 6 ns an event from about 150 million events a slice.
With 40 million, the retrieving threads took 8 ns an event, and a quarter of the merger. The cost of a slice does not depend on the number of mergers: it is one listing and one range for each source, and a source is polled only after 15 s without a listing. That is counted, and not measured.

The profile of small requests is flat: libcurl 26%, the kernel 24%, libc 23% (mostly allocation), OpenSSL 15%, and Curlew 8%, of which decoding the index is a small part. These did not help:

- 16 or 4 connections for each multi handle instead of 64: a listing took 54 and 66 us instead of 52. libcurl's scans are no longer the cost.
- A receive buffer of 64 KiB and releasing OpenSSL's idle buffers: no measurable change at these sizes.

A slice shorter than the index's cell of 100 ms retrieves the whole cell. At 1 billion events a second from 1,000 sources, each slice of 20 ms retrieved 141 MB for its 28 MB, and the retrieving threads
took a third of the merger's 27 ns an event. Only a finer index can change that: any block of the cell may have a late event, and each merger has other slices. Faults on fresh pages for the blocks took 2.7% of that run, and 0.7% with slices of 100 ms, so buffers are not reused.

An HTTP/1.1 client on OpenSSL halved the cost of a request. It was on the main branch for twenty minutes. Against libcurl with shared TLS files, it saved this much of a whole merger's CPU time:

| Core-seconds | libcurl | Own client | Saving |
| --- | --- | --- | --- |
| Backlog of 1.6 billion events, 4 threads, with the start | 59.7, 62.9 | 55.1, 55.6 | 8%, 12% |
| Live, 3,000 sources, 30 million events a second. At a load of 170 to 560 the generator lagged, so most slices were revised. | 57.2, 55.6, 52.1 | 52.5, 39.5, 50.5 | 8%, 29%, 3% |

A parser of our own for untrusted responses was to be kept only for 15%, so libcurl stays. Against the unchanged libcurl the backlog had shown 18%, but that was mostly the parsing of the TLS files, which libcurl can share too.
The share will be higher on a live merger with few events for each source, and that was not measured on an idle machine.

**What stands in the way** of the handshake's limit is the group P-384, which the machine's TLS policy prefers and OpenSSL 3.0 computes with generic code. Curlew does not override the policy.
For small slices it is libcurl's work for each transfer. Fewer requests would need one range for several slices, which only a single merger could use, because mergers take the slices in turn.

## In a whole merger

[The merge's journal](merge-segments.md#in-a-whole-merger) describes the runs. These are shares of a merger's CPU time after its handshakes, before and after the changes of both files.

| Retrieving threads | Backlog | Low rate |
| --- | --- | --- |
| The kernel | 4.9%, 5.1% | 7.0%, 8.2% |
| libcurl | 2.9%, 2.8% | 7.4%, 8.5% |
| libc, for allocation and copies | 3.7%, 3.6% | 7.2%, 7.9% |
| OpenSSL | 3.7%, 4.0% | About 4.2%, 4.7% |
| Curlew | 1.3%, 1.3% | 3.7%, 4.0% |
| zlib | 0.3%, 0 | About 1.1%, 0 |
| All | 17.5%, 17.7% | 31.5%, 34.9% |

| Change | Gain by itself |
| --- | --- |
| libdeflate checks the blocks' headers | 22 ns a header instead of 154. That is 1% of the low rate, which is within the noise of whole runs. |
| The threads close their connections concurrently at the exit | One thread took 0.3 core-seconds for 4,000. From the end of the first listing to the exit, the large slice took 1.13, 1.38 and 1.21 s instead of 1.32, 1.31 and 1.42, with the smaller changes. |

**40 million events a core-second is missed with the start.** The backlog gives 44 to 50 million without it, and 32 to 34 million with it. Its handshakes take 14 to 15 core-seconds of the 40 that the target allows, and libcrypto has 80% of them.
The low rate gives 12 to 15 million. Its 5,000 events for each source and slice cost 110 us of requests, and no function of Curlew has more than 0.4% of the process in them.
