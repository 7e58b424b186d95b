# The merge kernel and the slice format

## Problem

The live stream needs 30 million events a core-second, including TLS and the disk, which leaves about 22 ns an event from
encoded blocks to an encoded slice. The batch merge should take a third of the CPU time of 0.5.0. Both must give the same events,
order and flags.

On an idle machine a slice takes 18 to 22 ns an event, or 22 to 27 if each source has 50,000 events a second, and the batch merge takes
0.18 to 0.23 of 0.5.0's CPU time. **The latter misses its target under load, at about 0.38**, where 0.5.0's idle workers spin less.
[Results](#results-on-an-idle-machine) has these runs.

Elsewhere, the figures are CPU time for an event, from `benchmarks/merge_kernel` with 4,000 uneven sources at 2 million events a
second. They are from a virtual Zen 4 machine whose 32 cores had a load of 40 to 100, so they vary by about 15%.

## One kernel

This describes 0.6.0. A slice now shares the readers, and has [its own sort, marking and encoder](merge-segments.md), which replace step 8.

A slice is the batch merge's `StampMerger` on readers of byte ranges, so equality holds by construction, and disorder, spilling
and marking exist once. A revision interleaves the earlier slices with the merge of the late blocks, and marks the result again.
It first moves each earlier event that a late one of its file overtakes back in front of those blocks. Each file's extreme
interval ends outside the slice are in the directory, so no stamp file is needed again.

## Steps

| Step | Slice, ns | What the profile then showed |
| --- | --- | --- |
| 0. The earlier rounds, with the slice encoder | 67 | Six passes over 40-byte events in memory; three marking passes, 9 ns |
| 1. Ranges produced one at a time; keys sorted instead of events; vector decoding and encoding; marking ends once two clocks cover the batch | 45 to 50 | Waits for the sources' buffers, 13 ns; 2 us for each refill. Marking 2 ns. |
| 2. Whole blocks decoded to 8 bytes an event, with one addition for the time and both distances | 35 to 43 | Decoding fell from 11 to 1.5 ns. But each visit to a source waited 40 ns, for 4 events. |
| 3. 16 to 32 events a visit, gathered in 16 bytes and expanded on output | 35 to 39 | The waits moved to the expansion, 9.5 ns. No gain by itself. |
| 4. Packed events in huge pages; no bisection on one thread; the encoder's passes fused | 31 | Expansion 7 ns, from two dependent misses |
| 5. The 8-byte sort key contains the event | 28 (36 beside it) | Flat |
| 6. libdeflate's CRC-32; random identifiers looked up in a loop of their own | With random identifiers, from 52 to 41-48 | |
| 7. Prefetches in the sort, the expansion and the encoder; both digits counted in one pass; four keys gathered at a time | 22 to 27 (idle; 25 to 30 beside it, which includes up to 3 for a slow copy in the benchmark) | Expansion, marking and splitting into columns: 9 ns |
| 8. Uncertain ranges encoded from their keys | 18 to 20 (idle) | The sort 15%, Zstandard 18%, gathering 10% |

Step 8 applies on one thread, to a range that earlier intervals of two clocks cover. The marker gets a sample with the range's extreme
interval ends. Each row is the difference of two keys of one run, so only a run's first event becomes a record, as do
unsynchronized events and those with irregular identifiers. The bytes equal those of the general path, which `DenseSliceTest` checks.

The pool of packed blocks belongs to one merge. One for the process kept its peak for each block size, and those sizes follow the sources' rates.

Marking without branches took the exact path from 40 to 26 ns, on 4,000 files of one host. Held batches cost a constant time each:
with small batches, the earlier update of all of them was quadratic.

What failed:

- Huge pages and larger ranges for the 40-byte buffers: 42 to 45 ns against 45. A buffer of 16 MiB instead of 64: 66 ns.
- I expected the fleet's 4,000 cursors to be the whole cost. Twenty sources, with everything in the cache, took 21 to 27 ns in steps 1 to 3.
- GCC 12 splits a `memcpy` of a vector into halves; pointers to an unaligned vector type avoid that. The compilers' vector types and
  `target_clones` were enough, so the client library, which shares the decoder, needs no SIMD library.
- Ranges of 20,000 CSV events on 32 tasks took 20% more CPU time than before. Ranges of 8,000 on 16 tasks took 17% to 33% more
  elapsed time on an idle machine. The cause was a cache miss for each source's text, and prefetching seven lines for two events.

## Results on an idle machine

A virtual AMD EPYC with 32 cores, whose host has other tenants. Three runs each, alternately, with the output discarded.

| Job | Build | CPU seconds | Elapsed seconds |
| --- | --- | --- | --- |
| 4,000 sources to npy, 2 x 10^8 events | 0.5.0, on version 2 | 32.6, 48.1, 36.5 | 1.86, 3.67, 2.40 |
| | Step 0 | 33.5, 43.4, 34.2 | 1.94, 3.51, 2.46 |
| | Step 6 | 7.9, 9.6, 8.9 | 1.36, 1.63, 1.49 |
| | Step 8 | 7.4, 8.5, 8.1 | 1.28, 1.43, 1.38 |
| | The same with 4 threads | 6.0, 6.4, 5.7 | 1.79, 1.90, 1.69 |
| | With 16 | 12.3, 11.4, 11.8 | 1.27, 1.26, 1.23 |
| | On one core | 4.0, 3.9, 4.1 | 4.01, 3.90, 4.09 |
| CSV to CSV, 6 x 10^7 events | Step 0 | 28.3, 48.0, 27.1 | 1.82, 4.64, 1.61 |
| | Now | 28.1, 38.7, 29.3 | 1.57, 3.50, 2.02 |
| 10^7 packets | Step 0 | 9.4, 9.4, 10.2 | 1.21, 1.24, 1.33 |
| | Now | 9.6, 13.3, 9.8 | 1.28, 1.77, 1.34 |

The host was busy during each second run. CSV took about 8% longer than at step 0 in three quieter runs of 2 x 10^7 events.

| Slice, ns | Step 6 | Step 7 | Step 8 | Step 8, on another machine |
| --- | --- | --- | --- | --- |
| 4,000 sources | 28.2, 30.1, 24.6 | 22.2, 26.7, 23.8 | 17.7, 20.3, 17.7 | 20.0, 21.6, 19.4 |
| 50,000 events a second each | 29.7, 34.0, 29.1 | 28.3, 28.0, 26.9 | 22.5, 26.0, 21.9 | 25.1, 24.1, 27.2 |
| Random identifiers | | | | 35.8, 31.8, 32.4 |
| 20,000 sources | | | | 45.7, 43.2, 48.8 |
| Every 16th event up to 5 us late | | | | 60.9, 59.5, 66.1 |

The whole merger, with `benchmarks/stream/run.sh local --rate 400e6 --duration 4 --threads 4 --readers 8`, took 87.6 and 66.9 core-seconds for 1.6 billion
events, the first on a busy host. A run without load took 33.4. Less that, it merges 29.6 and 48 million events a core-second; with it, 18 and 24.

## The limit, and what stands in the way

This section and the next describe step 6. Step 8 removes most of the expansion and marking from a slice, which is then within twice the count.

| Phase | Least, counted | Measured, about |
| --- | --- | --- |
| CRC-32 and Zstandard, 1.8 bytes | 3 (the libraries' time) | 3.3 |
| Decoding to 8 bytes, and storing them | 0.8 (10 instructions) | 2 |
| Gathering | 1.6 (20) | 4.5 |
| Counting sort | 1 (12) | 3 |
| Expansion to 40 bytes | 2 (25) | 6 |
| Marking | 0.6 (8) | 1.5 |
| Encoding | 3 (38) | 6 |
| Sum | 12 | 26, and 2 for the rounds |

The count takes 0.08 ns an instruction, which the bit packing reaches in the first-level cache. A slice on one thread only computes:
its elapsed time equals its CPU time, and there is no tail. The excess is in the phases whose data exceed the second-level cache
(two arrays of 96,000 keys, and 4,000 blocks), where a miss costs up to 30 ns on these machines.

On eight threads the batch merge takes 38 ns against 21 on one. A round's 50 MB of records go through memory, each task visits each
source again, and idle workers spin. With 32 threads it took a fifth more, so npy from ordered stamp files uses eight. Expanding on the
writer's thread would save the first of these, but I estimate that it would miss the batch merge's 114 million events a second; not tried.
A buffer of 128 MiB saved 6% to 15% of the CPU time, but the process already takes 450 MB.

| Batch merge to npy, 2 x 10^8 events, alternately | CPU seconds | Elapsed seconds, under load |
| --- | --- | --- |
| 0.5.0, on version 2 | 19.1, 18.4, 18.2 | 11.4, 9.5, 10.4 |
| Step 6 | 7.6, 8.1, 7.2 | 6.2, 6.2, 8.6 |
| Step 6, on one core | 4.2 | 6.8 |

## Other workloads

One run each, of 3 x 10^7 events. Step 0 ran at the same time, and suffers more from the load than in the table above.

| Workload | Step 0 | Step 6 | Revision | Reader | Bytes |
| --- | --- | --- | --- | --- | --- |
| 4,000 sources | 113 | 30 | 22 | 6.7 | 2.19 |
| Random identifiers | 104 | 48 | 31 | 9.6 | 10.18 |
| 50,000 events a second each | 131 | 37 | 25 | 7.2 | 2.75 |
| 200 a second each (8 x 10^6 events) | 153 | 109 | 41 | 7.6 | 5.51 |
| 2 sources | 98 | 30 | 57 | 6.1 | 1.97 |
| 20,000 sources | 254 | 70 | 28 | 8.2 | 2.71 |
| Every 16th event up to 5 us late | 136 | 81 | 25 | 7.4 | 2.74 |
| Times in whole microseconds | 104 | 30 | 19 | 6.3 | 2.00 |
| 4 threads for one slice | 89 | 66 | 20 | 5.8 | 2.19 |
| Times in whole milliseconds (2 x 10^7, after step 5) | 241 | 172 | 31 | 8.0 | 1.90 |

A file with any disorder is decoded to 40 bytes, sorted and then packed. With 2,000 equal times in each source, a round takes only one
source's events, because the next unread event of that source may have the same time.

## The slice format

| Option | Bytes | Encoding | Reading |
| --- | --- | --- | --- |
| Records | 40 | None | None |
| The original blocks alone | 1.8 | A copy | The whole merge: 21 ns |
| The blocks and the order | 1.8 + 1.5 | About 1 ns | Decoding, gathering and expansion: about 15 ns, and a seek decodes a block of every source |
| Merged order, each event predicted from its file's previous one, with patched bit packing | 2.19 | 6 ns | 6 ns, with 32 bytes of state for each file |

The third row is the sum of measured phases; I did not build it. It would save the merger 5 ns and cost each reader 9, and half as many
bytes again. The last is chosen. The order itself costs 12 bits, which an entropy coder could reduce by under one.
