# Stamp format 3, and a writer that belongs to one process

## The problem

- An unsynchronized event was stored with neither a time nor a counter value. On real daemons, a 170 s detour misplaced 30% of
  the merged events by up to 124 s, although the host's estimate was right throughout.
- A record took 24 bytes and had no checksum. The header changed while the file grew, so a reader of byte ranges could not use it.
- The writer let either process continue after `fork`. That needed shared memory, a pipe, inotify watches, a thread with a private
  descriptor table and hooks in `multiprocessing`, and it is the subject of over 25 entries in this journal.

Two invariants replace that: *an event never loses what its host knew about its time*, and *only the process that created a writer
touches its files, and a finished file never changes*. Their seeded tests are `EachEventGetsTheStrongestEvidenceAtItsCounter`,
`PowerLossAtAnySyncKeepsEveryClaim` and `test_random_children_get_errors_and_leave_the_files_alone`.

In the same detour, no event is misplaced now. With `append_event`, all 20,101 unsynchronized events had a proved interval that held true time, and an
estimate within 4.2 us of it.

All times below are from a machine with a load of 12 to 70 on 32 processors. Trust the ratios.

## The payload

Poisson events at 2 million a second, with consecutive identifiers, in blocks of 4,096:

| Coding | Bytes an event | Decoding, ns |
| --- | --- | --- |
| Version 2 | 24 | |
| StreamVByte: not built, because Debian's library has no vector code, and needs a byte and a quarter for each value | 5 or more | |
| Differences in byte planes, Zstandard with a block for each plane | 1.77 | 13 to 15 |
| **The same, with differences of up to 2 bits packed** | 1.66 | 9 to 11 |

The distances to an interval's ends change by -1, 0 or 1, because the ends are rounded separately. Zstandard found many short matches in
those planes, and decoding them took longer than the rest of the decompression. Blocks of 1,024 and 2,048 events took 1.87 and 1.74 bytes and 17 and 13 ns,
because each plane has its own Huffman table. Random 64-bit identifiers add their 8 bytes: 9.67.

**Cost:** A block has 112 bytes of header and is written every 20 ms. At 20,000, 2,000, 200 and 20 events a second, an event takes 3.2, 7.2, 45
and 136 bytes, so below about 400 a second a file is larger than in version 2, by at most about 4 KB a second. `libcurlew` now needs zlib and Zstandard.

Zstandard's own checksum covers only the decompressed bytes, so each payload has a CRC-32.

## The index

Considered on paper: a second file, which can be lost or copied at another time; index blocks with backward links, which still need a way to find
the last one; and blocks that never cross a page boundary, which wastes the padding. Instead, each block header has the file's totals, and
its checksum covers its offset. Any offset then leads to the next block, bisection finds a time, and the last block describes an unfinished
file as well as a finished one. The same search resumes after damage.

A watermark applies to the bytes after the synced size in the same header. One block after each sync therefore carries both, and an idle writer
needs no sync. A watermark that had to be synced itself would have doubled the idle blocks and the delay.

## Events before the first estimate

Without a page there is no counter yet, and the daemon may choose another one than the writer would guess. Such events therefore store
`CLOCK_MONOTONIC_RAW`, which every writer of a boot shares, and the merge can use any of their reference points. Holding the events in memory until
an estimate exists would have broken `flush_file`.

## The append

| `append_event` | Of a `clock_gettime` call |
| --- | --- |
| An ordered counter read alone | 0.80 |
| First version: the event passed through the stack, and stalled store forwarding | 1.8 |
| Fields stored directly | 0.93 to 1.06 |
| Checks before the counter read | 0.89 to 0.99 |
| **With `prefetchw`, because the converting thread holds the lines of a reused chunk** | 0.88 to 0.91 |
| A call that bypasses the PLT | No gain |
| A counter from `read_counter_unordered()`, which the caller can choose | 0.44 |

A second test, at a load of 3, alternated runs of 40,000 calls and gave 0.90 to 0.96, so the target of 0.9 is missed on that processor (AMD EPYC). The fast path has about 35
instructions and no stack frame. The checks after the counter read gave 0.89 to 0.95, and no check but that for space 0.87 to 0.95. `rdtscp` gave 0.88 to 0.94,
which does not pay for a test of the processor's features.

The unordered read is not the default. It can precede the load that observed the event, so the file would lose its clock identifier, and the events of
one host would be ordered only by their intervals.

The page keeps a counter's time for only seconds, so the conversion has its own thread, which never waits for the disk. Compressed blocks then absorb a stall.
The buffer reuses its converted chunks, so it no longer cycles through 96 MiB.

## Files

A rotated file has `.open` in its name until it is durable. A file without rotation keeps the name that the program gave: programs read it by that name
after `flush_file` or a crash, and `close_file` tells them when it is durable.

Rotation by size waits for the block that does not fit, and compares that block's worst case. The conversion can then choose a block's size before it
compresses it, and a file never exceeds the limit. A file ends up to 140 KB short of it. Rotation by age opens the next file at once, because the
watermarks and the last block need one, so a series can end with a file without events.

A watermark that cannot be written is completed before the next write. Otherwise a disk that was full for a moment would fail every idle writer.

`fork` still writes the buffer first, because a parent often ends with `_exit`. It holds no lock while the process is copied.

Kept: the numbering of rotated files, about 280 lines, whose guarantees are documented; and `OwnedDescriptor`, which the converter needs anyway.

## Independent test

| Fault | Cause | Test |
| --- | --- | --- |
| `flush_file` confirmed events that a full disk had refused, in 11 of 200 flushes that met a failing background write | The write thread released its lock before it recorded the error | `test_flush_does_not_confirm_the_events_of_a_failing_background_write` |
| Buffered events were up to 8,500 s off after a restart of the daemon on another counter; now under 1 ms | Values of the old counter were converted with the new page | `ValuesOfThePreviousCounterKeepTheirEstimateAfterAChangeOfCounter` |
| After `chroot`, `append_event` recorded no time although `now()` answered | The writer opened the page again by its path | `EventGetsTheAnswerOfItsClockIfThePageCannotBeOpenedAgain` |

For the second, a tag in each event would have cost the append a load, and cannot tell the counter of a captured value. The writer takes the counter on which the value is more recent.

No fault showed in 24 power losses of ext4 on a loop device with four writers each, or in 400 damaged files. On real daemons, no interval excluded true time through kills, pauses,
a detour with two liars, and deleted pages. Events from 20 s before the first estimate were placed within 0.26 ms; that error grows with their age, because the rate is that of the first second.

## Bugs

Closed: [power-loss-cuts-rotated-file](bug-power-loss-cuts-rotated-file.md), [close-changes-rotated-file](bug-close-changes-rotated-file.md),
[setuid-before-fork](bug-setuid-before-fork.md) and [idle-child-leaves-file-unfinished](bug-idle-child-leaves-file-unfinished.md). For new files,
the header's identifiers close [merge-splits-unfinished-file](bug-merge-splits-unfinished-file.md) and
[merge-splits-series-archived-at-restart](bug-merge-splits-series-archived-at-restart.md), and the last block shows
[a writer's missing last file](bug-merge-misses-last-file.md). The loss of every file of a restarted writer still cannot show in the earlier files.

These became documented limits: [writer-uses-reused-descriptors](bug-writer-uses-reused-descriptors.md) and
[writer-outlives-application-threads](bug-writer-outlives-application-threads.md).

## On an idle machine

Three runs at 21d92a34, alternating with 0.5.0: `append_event` took 0.92, 0.92 and 0.94 of a `clock_gettime` call, and `curlew_append_event` 0.92, 0.90 and 0.92.
The target of 0.9 is missed; the ordered counter read alone takes 0.8. `Clock::now` went from 0.98 to 1.00 of that call to 1.03. The VMClock check is the likely cause, but was not timed alone.
