# One slice on many threads

## Problem

A slice of the fleet has 800 million events. 0.6.0 took as long for it on 16 threads as on one, because one thread encoded every event, and
several threads disabled the packed path. The targets are 2 s on 16 threads, no more CPU time than on one, and 16 ns an event against the
[counted 12](merge-kernel.md#the-limit-and-what-stands-in-the-way).

The figures are CPU time for an event, from `benchmarks/merge_kernel`. The machine was a virtual Sapphire Rapids with 32 cores and a load of 30 to 200.
The same run varied by half from one minute to another, so compare only within a row or a profile.

## Options

| Option | Verdict |
| --- | --- |
| Each thread merges its own part of the time from the blocks | Not built. A block lasts 2 ms and a part 6, so a third of the blocks are decoded twice. Each thread holds a block of every file: 16 times 131 MB. Fifteen parts wait in memory for the first. A bad block is found in one part only, and a burst is in one part. |
| Decode once, and cut by time | Not built. Equal times and bursts still make unequal parts, and the bytes depend on the cuts. |
| Decode once, and cut by rank | Chosen. |

**Invariant: segment k has the events from rank k x 2^20 on.** The bytes therefore equal those of the serial writer, whatever the threads and the buffer are, and the
tests compare them with a revision's, which uses the batch merge's kernel. Bursts and ties need no case of their own, and a defect ends its file for all segments.

A round has four steps, and the previous round's segments are written meanwhile.

1. The threads decode the files that are furthest behind, until one to four segments for each thread are complete.
2. For each segment, a secant search over the time finds its start in every run of decoded events.
3. Each segment is sorted, marked and encoded on one thread, in ranges of about 12 events for each run.
4. The events are freed.

A slice stores differences from the file's previous event, which two adjacent decoded words give before the sort. The sort key contains them, so the encoder only splits keys into columns.
A run's first event and unusual ones refer to a side table.

A few intervals usually prove that two clocks cover a whole range. Any other range is marked event by event, against the extreme ends on both sides, which it finds in the
runs without another thread's result. A segment is encoded again if an unread event could reach one of its certain events. So dense slices need no lookahead, and one
file with a wide bound makes only that file read ahead.

## Where the time goes

4,000 sources, one thread. "Before" is estimated from a profile that also had other work, and "Segments" is the first version.

| Phase | Limit | Before | Segments | Now | Now, 3,000 events a source |
| --- | --- | --- | --- | --- | --- |
| CRC-32 and Zstandard | 3 | 4 | 3.6 | 3.5 | 9.5 |
| Decoding to 8 bytes | 0.8 | 3 | 2.1 | 1.4 | 1.6 |
| Finding the segments | | | 0.9 | 0.7 | 0.8 |
| Gathering | 1.6 | 3.3 | 2.5 | 2.5 | 2.8 |
| Sorting | 1 | 7.8 | 4.1 | 2.8 | 4.0 |
| Expansion and marking | 2.6 | 1.3 | 0 | 0 | 1.0 |
| Encoding | 3 | 8.1 | 2.2 | 2.0 | 3.7 |
| Copies, page faults and the rest | | 7 | 2.1 | 1.9 | 3.6 |
| Sum | 12 | 35 | 17.5 | 14.8 | 27 |

| Change, by itself | Gain, ns |
| --- | --- |
| Stored values in the keys, and ranges of half the size | From 31 to 21, run in the same minute |
| The sort prefetches the target of the key 16 ahead, instead of the line after its store | 1.4; 3.4 with two digits |
| Verified blocks are decoded in place, and the words are written once | 0.7 |
| Four or 16 rows are packed at a time | 0.3 |
| The search for a segment starts from the round's rate | 0.3 |
| Irregular identifiers are gathered in vectors | 12, for those |
| Slight disorder is sorted by insertion | 8, for that |

| Alternately, with the seeds 11 to 13 | Before | After |
| --- | --- | --- |
| 4,000 sources, 60 million events | 33.2, 32.8, 32.7 | 21.8, 20.6, 21.6 |
| The same on 8 threads | 49.2, 49.8, 47.2 | 23.5, 26.1, 26.4 |
| 4,000 sources with 3,000 events each | 55.6, 51.5, 52.9 | 39.1, 39.9, 40.6 |
| 40,000 with 1,000 each | 103, 108, 101 | 79, 79, 78 |
| 40,000 with 300 each | 151, 149, 136 | 96, 97, 87 |
| 4,000 with 100 each, in blocks of 5 | 437, 419, 459 | 439, 456, 462 |
| Random identifiers | 57.1, 52.9, 51.3 | 42.6, 39.0, 43.3 |
| Every 16th event up to 5 us late | 99, 103, 97 | 78, 71, 71 |
| Times in whole milliseconds | 305, 321, 308 | 25, 27, 30 |
| 2 sources | 68, 77, 70 | 34, 35, 32 |

The machine was at its slowest during that table. With 400 million events, 16 threads took 18.6 to 19.3 ns, and one thread 19.2 to 20.7 just after them.
A whole merger took 13.9 core-seconds for 800 million events from directories, with 1.9 GiB, of which the blocks were 1.1. [The stream's table](stream-speed.md) has elapsed times on an idle machine.

What failed:

- AVX-512 clones gained nothing, and made the interleaving of bytes 2.7 times as slow.
- Keys of 32 bits in the sort's output gained 0.05 ns. Three digits of 7 bits were no faster than two of 11.
- At one event a nanosecond, two small digits are no faster than one of 14 bits.
- 8 and 20 events for each visit to a run are as fast as 12. With 28, a range leaves the second-level cache, which costs 1.3 ns.

## In a whole merger

`perf record` of `curlewctl stream` after its handshakes, with 4,000 sources over TLS, in three runs of `benchmarks/stream/run.sh local`. [Retrieval](stream-retrieval.md#in-a-whole-merger) has the other threads.
The machine's load was 15 to 45. Every event of every run was checked.

| Run | Options | Events in a block |
| --- | --- | --- |
| Backlog | `--rate 400e6 --duration 4 --threads 4` | 1,850 |
| Large slice | `--rate 8e9 --duration 0.1 --slice-length 0.1 --threads 16` | 4,096 |
| Low rate | `--rate 40e6 --duration 10 --threads 6` | 185 |

| Nanoseconds an event, before and after, from mergers that ran at the same time | Backlog | Low rate |
| --- | --- | --- |
| Retrieving threads | 3.9, 3.8 | 22.8, 22.0 |
| Zstandard | 2.3, 2.3 | 15.2, 14.1 |
| Curlew's code in the other threads | 12.8, 12.6 | 23.4, 18.5 |
| The kernel in those: fresh pages, writing and locks | 1.6, 1.4 | 5.2, 3.9 |
| libc, CRC-32, TBB and the rest | 1.6, 1.6 | 5.9, 4.6 |
| Sum | 22.2, 21.7 | 72.5, 63.1 |

The sort is 16% of the backlog, and gathering 12%. TBB's spinning is 1% of each, and polls, observations, manifests and checkpoints are not among the 50 largest items.
2,000 live sources with 20 million events a second have the low rate's profile, at 58 ns an event.

The next table's large slice was in the past, and was timed from the end of the first listing.

| Cause | Change | Gain by itself, in three runs |
| --- | --- | --- |
| A block of over 128 events was a run of its own: an allocation, a step in every search, and a first event without vectors. | Blocks of up to 512 join a chunk, with one addition for each word. | Low rate: 5.3, 6.8 and 5.7% of the CPU time, and a quarter of the memory |
| All threads allocate, or free, in the same step, and slept on the pool's mutex. | Each has free lists, and they exchange 16 blocks at a time. | Large slice: 9, 10 and 13% of the CPU time, and 0.07 to 0.19 s. Low rate: 2 to 5%. |
| One thread still writes the previous round while the others encode, so 32 segments took three waves on 16 threads. | From 8 threads on, a round has a multiple of the other threads. | Large slice: 0.04, 0.09 and 0.07 s |
| Each key's load followed the previous key's count. | Four keys are loaded at a time. | 0 to 15% of the sort, 4% in the median of six pairs |

| After the handshakes, with the seeds 11 to 13 and the changes to retrieval | Before | After |
| --- | --- | --- |
| Backlog, core-seconds, at the same time | 33.1, 33.8, 36.5 | 32.0, 33.1, 36.0 |
| Large slice, core-seconds, alternately | 18.4, 17.8, 18.4 | 16.8, 17.2, 17.0 |
| Large slice, seconds to the exit | 1.73, 2.14, 1.80 | 1.43, 1.49, 1.84 |
| Low rate, core-seconds, at the same time; the first slices were late | 35.7, 33.6, 30.3 | 33.1, 29.5, 27.3 |

What failed:

- Gathering with 5 or 6 prefetched lines, other distances, or a second prefetch into the second-level cache is within 4%. With 3 lines it is a quarter slower.
- Sorting by the highest bits first, and then each bucket in the first-level cache, takes 3.5 ns instead of 3.0. Computing 32 targets before moving their keys gains 0.1 ns.
- A Zstandard block for each plane from 64 bytes on, instead of 256, decodes the benchmark's blocks of 185 events in 1.0 us instead of 2.6. With Poisson times and bounds that grow by 15 ppm it takes 3.5 instead of 2.9, and writers take a third longer.
- Without Huffman coding those blocks decode in 0.3 us, which would save a fifth of the low rate's CPU time. The stamp files would grow by 3% for the benchmark, and by 26% for Poisson times. Not chosen.

## What stands in the way

- **The 2 s.** The large slice takes 1.4 to 1.8 s here. A separate AMD machine took 2.76 s before the changes above. One thread writes the file: 0.57 s in memory and about 0.2 s for its CRC-32, beside a merge of about 0.9 s. Combining the segments' checksums would save the 0.2 s; not built.
- **Fresh pages.** Each merge has its own pool, and zeroing it is 2 to 3% of the low rate. A pool that outlasts merges would hold memory outside `MergeQueue`'s count.
- **Short slices.** A merger takes 27 ns an event for slices of 20 ms from 1,000 directories. The sort takes 5.8, at one event a nanosecond, and zeroing fresh pages about 2, because each merge has its own pool.
- **Small blocks.** Zstandard takes 12 to 13 us for a block of 1,500 events, as for one of 4,096. A third of that builds Huffman tables. For 185 events it takes 3.4 us, and 60% builds them. Only another stamp format would lower it.
- **40,000 sources.** A segment then has 26 events of each, so the search and the first event of each run take 10 ns, and gathering 6.5. The format fixes the size of a segment.
- **Disorder.** A file that declares any goes through records of 40 bytes, which costs about 25 ns.
- **Few clocks.** A slice of one host is marked event by event, and takes 46 ns. One thread decodes a file, at about 5 ns an event.
- **Barriers.** Each step waits for its slowest thread, so a machine with fewer free cores than `--threads` loses more than its share.

## Memory

`MergeQueue` gives a merge the threads that its inputs' size can use, and admits merges by threads and by memory. That includes 4 KB for each file, and two decoded blocks, or 64 KB, for a busy one.

| Merge of 200 million events | Estimate, MiB | Peak |
| --- | --- | --- |
| One thread | 260 | 305 |
| 16 threads, with a buffer of 750 MiB | 990 | 570 to 640 |
| The same with random identifiers | 990 | 1,140 to 1,230 |
| 16 threads and 288 MiB, with 95% of the events in 1% of the time | 530 | 637 |
| The same buffer with 40,000 busy sources | About 2,200 | 1,940 |

One merge always runs, so the last row exceeds its quarter of the default limit. Holding less than a block of each file would decompress each block several times; not built.
