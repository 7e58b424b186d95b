# The merge kernel and the slice format

## Problem

The live stream needs 30 million events a core-second, including TLS and the disk, which leaves about 22 ns an event from
encoded blocks to an encoded slice. The batch merge should take a third of the CPU time of 0.5.0. Both must give the same events,
order and flags.

**Both targets are missed:** a slice takes 28 to 32 ns an event, and the batch merge 0.39 to 0.44 of 0.5.0's time. On one core the batch
merge takes 21 ns, which is 0.23.

Unless stated, the figures are CPU time for an event, from `benchmarks/merge_kernel` with 4,000 uneven sources at 2 million events a
second. They are from a virtual Zen 4 machine whose 32 cores had a load of 40 to 100, so they vary by about 15%. An idle
virtual Zen 3 machine gave the same figures within that variation, at steps 2 and 3; the final code was not timed on one.

## One kernel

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

Marking without branches took the exact path from 40 to 26 ns, on 4,000 files of one host. Held batches cost a constant time each:
with small batches, the earlier update of all of them was quadratic.

What failed:

- Huge pages and larger ranges for the 40-byte buffers: 42 to 45 ns against 45. A buffer of 16 MiB instead of 64: 66 ns.
- I expected the fleet's 4,000 cursors to be the whole cost. Twenty sources, with everything in the cache, took 21 to 27 ns in steps 1 to 3.
- GCC 12 splits a `memcpy` of a vector into halves; pointers to an unaligned vector type avoid that. The compilers' vector types and
  `target_clones` were enough, so the client library, which shares the decoder, needs no SIMD library.
- Ranges of 20,000 CSV events on 32 tasks took 20% more CPU time than before. With 8,000 on 16 tasks it is 3% to 10% more.

## The limit, and what stands in the way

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

| Batch merge to npy, 2 x 10^8 events, alternately | CPU seconds | Elapsed seconds, under load |
| --- | --- | --- |
| 0.5.0, on version 2 | 19.1, 18.4, 18.2 | 11.4, 9.5, 10.4 |
| Now | 7.6, 8.1, 7.2 | 6.2, 6.2, 8.6 |
| Now, on one core | 4.2 | 6.8 |

## Other workloads

One run each, of 3 x 10^7 events. Step 0 ran at the same time, and suffers more from the load than in the table above.

| Workload | Step 0 | Now | Revision | Reader | Bytes |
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
