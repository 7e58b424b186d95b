# The merge outputs only checked bytes, and every event keeps its time

## Problem

Two kinds of bug kept returning in `merge`.

It inferred what it could not observe. To stream pipes, it searched `/proc` for their producers and rationed `TMPDIR` by timeouts.
To keep the events of a truncated gzip file, it searched the compressed bytes for holes. To check `dumpcap`'s series, it split
them into runs by the dates in their names. Each rule was wrong for some input, and six expected failures recorded that.

It also had nothing to order an unsynchronized event by. In a 170 s detour of one of two real daemons, 30% of the merged
events were misplaced, by up to 124 s, and a slice inside that time omitted the host without a warning.

## Invariants

1. The merge outputs only bytes that the format's own checks accept. `--salvage` outputs the rest as uncertain.
2. An event is ordered and sliced by whatever its host knew: the time, or else the estimate.

`merge_definition_test.cpp` compares random merges and slices of CSV and of stamp versions 1 to 3 with a pairwise definition,
including the estimates and the slices' warnings. `damaged_stamps_test.cpp` and `test_damaged_gzip.py` damage inputs at seeded offsets.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Pipes | Copy all to `TMPDIR` in one `poll` loop. Every input can then be read twice, which also deletes the provisional identities and the second copy check. | Streaming needs the inference above. The cost of copying is the space, and no output before the last pipe ends. |
| Compressed inputs | Check in one pass and decode in a second, for five formats behind one interface | Decompressing once into `TMPDIR` makes them seekable, but needs space for every decoded archive. |
| A growing file | Its size at the start | Reloading the header at the end, which only version 2 needed |
| Captures' series | Consecutive numbers | Runs by date. Lost: a file of one `dumpcap` run is not missed if another run has its number. |
| The new CSV columns | Last, and present by the inputs' formats | Before `source`, which was built first, moves `cut -f6`. Columns that depend on the events would fail a reader on a healthy day. |
| Slices of version 3 | Read from the widest declared bound before the slice to as far after it | Searching for the nearest synchronized event, as in version 2, would decode a whole detour. |
| Events before the first estimate | The merge dates them from the writer's first estimate, or else the boot's | The writer cannot, because a finished file never changes. |
| Two clocks in a capture | Read all timestamps first. A reversal by the TAI offset is an error, unless the history explains it by a step. The extra pass adds about 20% CPU time (8.6 million packets to pcapng: 3.5 to 3.8 s before, 4.2 to 4.5 s after). | Checking 256 packets first, and only warning of one jump, wrote wrong intervals. Any reversal as an error would refuse `mergecap -a`. |
| A packet outside the history | A sorted search of its own boot's clock samples | The exponential forward search skipped a 3 s run of the daemon. |

## Independent test

A separate encoder of version 3 and a checker against true times ran about 900 random merges with slices, compression and damage. They found:

- A slice omitted backdated events behind a defect and exited with 0, because it skipped by the times before the defect. It now reads such a file from its start.
- With `--salvage`, a changed file index in an unchecked header made the file a "copy", and a changed magic number stopped the merge. So did a file of under 12 bytes.
- A slice that ends before a truncation cannot know of late events in the lost part. This stays as a limit: an error for every
  file without an end record would also fail each slice of a running writer.

## Speed and memory

The first reader of version 3 appended whole blocks of 4,096 events. With 4,000 busy files and 10^8 events, it took 1.9 GB and 11.6 to 13.2 s, against
0.3 GB and 4.8 to 5.3 s for 0.5.0 on version 2, on a loaded machine. Decoding a block again for each refill would cost about ten times the decoding.
An open block now keeps only its decompressed planes, and decodes 256 events at a time. That change alone gave 0.36 GB, and 5.8 to 7.7 s
against 6.1 to 6.7 s in the same alternating runs.

## Size

The code for pipes, compression, copies and series went from 1,762 lines to 1,194, plus 193 for the five decoders. The estimate had been 600. The comparison of
contents stays, because CSV, captures and old stamp files have no identifier, and so does the joining of version 2's series.

## Bugs closed

[damaged-gzip-invents-events](bug-damaged-gzip-invents-events.md), [gzip-run-taken-for-hole](bug-gzip-run-taken-for-hole.md),
[merge-ignores-max-disorder](bug-merge-ignores-max-disorder.md), [zeroed-csv-block-drops-rows](bug-zeroed-csv-block-drops-rows.md),
[merge-fills-tmpdir](bug-merge-fills-tmpdir.md), [merge-stores-defective-pipe](bug-merge-stores-defective-pipe.md),
[merge-npy-slices-keep-first-count](bug-merge-npy-slices-keep-first-count.md),
[capture-inherits-previous-correction](bug-capture-inherits-previous-correction.md), and for version 3
[merge-misses-last-file](bug-merge-misses-last-file.md), [merge-splits-unfinished-file](bug-merge-splits-unfinished-file.md) and
[merge-splits-series-archived-at-restart](bug-merge-splits-series-archived-at-restart.md). Without an entry of their own: dropped decryption secrets,
captures with two clocks, zero padding after gzip, and other compression formats reported as bad UTF-8.
