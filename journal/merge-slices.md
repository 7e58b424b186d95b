# Slices and out-of-order stamps

## Problem

Slices must seek, and must concatenate to the whole merge. But `uncertain` depends on events outside a
slice, and files are not always sorted: one stamp 300 ns out of order used to end its file.

## Options for disorder

| Option | Verdict |
| --- | --- |
| Keep a late event at its position in the file | The output is unsorted, and a seek cannot know the running maximum. |
| A first pass to find the disorder | Parses CSV twice and excludes pipes. |
| Always hold back 1 ms | 8 million events, or 320 MB, at the fleet's rate. |
| The writer declares the disorder and the widest bound in the header; other inputs hold back a quarter of their buffer | Chosen. An event that is still too late is kept, marked and reported. |

A slice needs only two numbers from outside, for each file: the highest `latest_ns` before it and the
lowest `earliest_ns` after it. Both lie within that file's own widest bound of the nearest outside event,
so the margins are scanned and never merged.

Two threads of one host can read equal times, so ties between their files stay uncertain.

## Several machines

Eight 4-core machines, whose speeds differed by half, with 4,000 cached files:

| Comparison | One machine, mean | Slowest of eight | Ratio |
| --- | --- | --- | --- |
| Eight slices of 10^9 events | 18.4 s | 2.57 s | 7.2 |
| Eight slices of 5 x 10^8 events, against one unsliced merge | 7.2 s | 1.53 s | 4.7 |

A slice has a fixed cost of about 0.3 s on four cores: half to open and bisect the files, and half to
fault in the buffers. Caching the blocks that the bisections share made no difference above the noise.

From a cold disk with 8 MiB of readahead, a slice took 5.7 to 13.2 s (median 10.4). With readahead
replaced by prefetching the slice's own records it took 5.4 to 14.0 s (median 7.9).

## Fixed costs

| Change | Effect |
| --- | --- |
| Interpolation search that reuses earlier probes, with blocks of 32 records | 14 reads a file instead of 30. An empty slice of 4,000 files on four loaded cores: 0.21 to 0.15 CPU seconds. |
| Prefetch as many consecutive files as fill a round, instead of 16 | 3 x 10^7 events on 32 idle cores: 0.54 s (0.52 to 0.65) against the first release's 0.79 (0.76 to 0.87); 110 MiB more |
| Hold back 80 MiB instead of 128 after an implausible time | Two files of 1.5 x 10^7 events: from 548 to 443 MiB, or 394 without that time |
| A pipeline of 32 batches instead of 16; not kept | The 10 ms CSV slice from 1.07 to 1.01 s, for 60 MiB more, which is too close to the memory limit |
| Copy a row's constant text in 16-byte blocks; not kept | No gain |
