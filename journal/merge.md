# Merging 4,000 stamp files

## Problem

Merge 10^8 stamps in 512 MiB, five times as fast as `sort -m`. That takes 340 ns a line with
`LC_ALL=C`, in three passes of 16 files. Given 4,000 descriptors and `--batch-size=4000` it takes
90 ns, comparing bytes only. Validating, marking and formatting an event costs more than that on one
core, so the merge has to be parallel, which a tournament tree is not.

## Choice

Work in rounds of about a million events: refill the sources, take all events up to the earliest
buffer end, split them into 32 ranges by sampling, and radix sort each range. Every interval holds
its time, so an overlap is a comparison with a running maximum or minimum, and marking is a parallel
scan too.

## Steps

The machine had more runnable threads than cores throughout, so CPU time is the steadier figure.

| Change | Effect |
| --- | --- |
| First version, 2 x 10^7 events on one core | Binary 4.0 s, CSV 7.0 s |
| Copy each range into one buffer before sorting, instead of gathering from 4,000 buffers after | That step: 20% of the profile before, 14% after |
| Scan for range boundaries instead of a binary search | 7.8% before, 3.8% after |
| Parse 19 digits as three words | Integer parsing and its caller: 18% before, 12% after |
| The three together | Binary 3.1 s, CSV 5.7 s |
| Format digits from a 10,000-entry table | No measurable gain; reverted |
| Keep freed memory in `malloc` | Page faults 303,000 to 35,000, system time 2.1 to 1.3 s for 3 x 10^7 events; 70 MiB more |
| Huge pages for `malloc` | No measurable gain |
| Split ranges on time only | 30 million unsynchronized events share one time, made one batch of each round and took 690 MiB |
| Split on time, source and index, with a pipeline of 16 instead of 34 | 255 MiB for that input; skewed CSV from 457 to 335 MiB |

With 10^8 events, and about four cores free: binary 5.0 s (19 CPU seconds, 279 MiB), CSV 8.6 s (34
CPU seconds, 320 MiB), `sort -m` 33.9 s, and its one-pass form 9.0 s. The remaining profile is flat.

Files that follow each other in time were the slow case: each round decoded one source and scanned
all the others. The buffer share of an ended input now goes to the 16 inputs that are needed next.
With 10^8 CSV rows on an idle machine, alternately:

| Input | Before (s) | After (s) | Memory (MiB) |
| --- | --- | --- | --- |
| Consecutive | 21.4, 23.7, 19.8 | 7.3, 7.3, 6.9 | From 170 to 385 |
| Skewed | 9.5, 9.4, 8.5 | 10.3, 8.9, 8.7 | From 344 to 347 |

Skewed input stays slow because one thread decodes a file, and one file has 44% of the events.

## Lookahead

An exact `uncertain` for unlimited widths needs a first pass, which doubles the parsing and excludes
pipes. The merge looks ahead by 1 ms or the widest bound seen, and fails if a wider interval
contradicts a row that it wrote. At the fleet's full rate 2 ms is 16 million events, and an
unsynchronized run does not advance time at all, so waiting events spill to a temporary file.

## Faults found

- The shared CSV reader skipped `,,` as a blank row, which dropped unsynchronized events.
- The stamp writer used stdio, whose buffer a forked child would write again at exit.

## Doubling the rate

Binary output had to reach 114 million events a second. These are 10^8 events in 4,000 files on 32 idle
Zen 3 cores, medians of three runs. The first design took 1.63 to 1.74 s, to CSV.

| Change | Wall time, s |
| --- | --- |
| Events laid out as output records, one bucket pass instead of a radix sort, marking while the range is in cache, and descriptors kept open (not measured apart; system time fell from 6.6 to 2.4 s) | 1.18 |
| Rounds of 64 MiB in 64 ranges | 0.93 |
| 32 threads instead of 16 | 0.80 |
| Rounds of 96 MiB in 128 ranges: 100 MiB more memory; not kept | 0.76 |
| From 0.80: gather each run once, prefetch, and allow four malloc arenas | 0.84 |

Gathering saved 10% of the user time on four Zen 5 cores, and prefetching was within the noise there.
The arena limit is for memory: on a loaded machine, 32 arenas retained 615 MiB. The rest of the time is
cache and TLB misses on 4,000 buffers. Files that follow each other in time became slower, 0.85 s
against 0.67 s for 3 x 10^7 events. Version 1 files take 0.97 s; a quarter of their buffers is held back.

## Disorder

Each input could hold 80 MiB of events while it waited for a late one. A hundred files, each with one event 2 s late,
took over 1.5 GiB.

| Option | Verdict |
| --- | --- |
| Divide the limit among the inputs | The merge then fails on files that it could merge before. |
| Find the late events in a first pass | Excludes pipes, and one early event makes all the others late. |
| Sorted runs in a temporary file | Chosen: 288 MiB on that input. The 80 MiB rule is gone. |

`uncertain` stays exact across runs, from one extreme interval end for each run. The test against the pairwise
definition passes with buffers from 1 byte, where every event is its own run.
