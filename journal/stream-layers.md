# A revision is a layer

**Problem.** A revision decoded and rewrote its whole slice on one thread, and its copy transferred it all again. After one of 4,000 hosts was away,
the revisions took 1.75 times its absence. At the brief's rate, one revision took 22 core-seconds to add 0.025% of the events.

**Invariant.** The combined layers of a revision have the events, the order and the flags of one slice file with all their blocks, and the manifest has that file's totals.
A layer is an ordinary slice file of the late blocks alone. [The reference](../docs/reference/stream-directory.md#layers) has the rules.

## Exact totals

Counts add up, except `uncertain_count`: a late event and a base event can make each other uncertain.

| Option | Result |
| --- | --- |
| Let readers count | Rejected: the JSON line precedes the events, `--format manifests` reads no data, and a reader detects a revision by the count. |
| Decode the base and mark it again, without writing | 9.1 s for 800 million events, half of the first merge. It remains for files of version 1, and for slices with certain events, which are sparse. |
| Infer it from "all base events are uncertain" | Wrong: a late event in a pause of the base is certain. |
| Each segment stores a gap within which there are always events of two clocks | Chosen: 7 ms. A late event whose interval is that wide is uncertain, whichever clock it has. Any other decodes only the segments that it can overlap. It needs version 2 of the slice file. |

The manifest's `data` is the *top* layer, with the totals of the whole revision. So its identifier still identifies the events, and the lattice, the scheduler and the model did not change.

Disorder within one file also makes events uncertain, and readers do not look for it between layers. So such a layer is kept only if the file has no certain event anyway, which holds at high rates.
Otherwise the old sequential rewrite runs. A layer that supersedes a whole file was rejected, because the base has no count of each file's unsynchronized events.

## The base's checksum

| Option | Result |
| --- | --- |
| Always verify it, as before | Chosen. 0.37 s on each copy for 800 million events from memory, against 0.06 s for the rest of the revision; from a disk, the time to read 1.5 GB |
| Never | A single damaged copy would no longer be recomputed while the hosts still have the files. |
| Omit it only above 8 MiB, and if a peer lists the same file | The first version. It [lost events](bug-revision-keeps-damaged-base.md). The tables below were measured with it. |

## A lost layer

A model tester found two faults in the first version, in which a revision was whole or lost as before.

| Fault | Fix |
| --- | --- |
| The loss of a layer of 292 bytes discarded the intact base. Its stamp files were deleted, so the slice became a gap with 1 of 20,001 events. | The manifest keeps each file's record from before each layer, so the lower layers are a revision of their own. A peer's revision also reuses the intact local files of a lost one. |
| A restart lists only names, and a slice without one of its layers looked whole. The copy was never restored. | An empty file's name has the sum of the layers' identifiers. Reading each manifest instead would take 20 minutes for a week of 4,000 sources. |

Layers above a lost one are still set aside, because their files' blocks would have a hole.

## Where the time goes

4,000 directory sources in memory, two mergers with 6 threads and two copies, on 32 shared cores with a load of 50 to 100. Before is a68c3bb6, whose revisions are those of 0.6.0.
The runs alternated, with three seeds, and a reader checked every event. CPU times are those of both mergers, from the host's return to the last copy.

| 40 million events a second; a host is away for 20 slices of 500 ms | Before | After |
| --- | --- | --- |
| Time until the last copy, over the absence | 0.76, 0.83, 0.80 | 0.040, 0.051, 0.041 |
| CPU ms for each slice | 794, 823, 859 | 29, 32, 30 |
| Reader's CPU seconds without a layer, npy | 4.18, 4.43, 4.36 | 4.23, 4.41, 4.09 |
| Reader's CPU seconds after the revisions | 4.05, 3.90, 4.02 | 4.65, 4.68, 4.53 |

| One slice of 800 million events; single runs | Before | After |
| --- | --- | --- |
| Revision and copy, CPU seconds | 22.2 | 0.06; 0.47 with one copy, which is verified |
| Reader's CPU seconds after it | 7.6 | 8.0 and 8.3 |
| Rewrite for a union, seconds | 23.7 on one thread | 2.2 on 16 threads, with 32 core-seconds; 6.7 under a load of 190 |

The stream's benchmark over TLS, with 1,000 sources, one merger and `--away-for 12`, gave 0.042.

| Change, by itself | Gain |
| --- | --- |
| Layers | From 820 to 40 ms for each slice. The merge itself is 1 ms of that. |
| Looking up sources in order, instead of by binary search | From 40 to 30 ms. A check of two manifests, without I/O, from 12.9, 11.9 and 12.4 ms to 5.4, 5.5 and 5.9. |
| The reader skips the marking if every event is uncertain; larger batches; a galloping interleave | A reader of one layer from 2.4 times the time without one to 1.1. Decoding alone takes 7.5 ns an event without a layer, 10.3 with one, and 11.4 with the marking. |
| Reserving the decoded list of sources; not kept | 6% of a decode |

The limit of a revision is the late events at the first merge's 25 to 60 ns, which is 0.3 ms for the first table's slices. The rest is the manifest: a revision, its copy and the
owner's look at that copy decode it seven times, at 1 to 1.7 ms each. A third of that is allocation, and a fifth Zstandard. Less would take manifests that store only their differences.

## Not reduced

- **A nearly empty slice of 4,000 sources still takes 293 KB.** Most of that is random identifiers and offsets of the files, which only a reference to another slice could omit. Slices would then no longer be copied and deleted independently.
- **`list-merged` still reads every host's entries.** A manifest in groups of sources with an index would let it read about 6 KB of each copy instead of 99, in three requests.
  But a copy whose manifest is damaged in another group would then count as proof for a deletion.
- **A reader of a part of a layered slice downloads all of it.**

## Tests

`RandomLayerTest` compares every revision, union and seek with the batch merge, for random disorder, clocks, pauses and segment sizes. It has passed 2,200 seeds.
With its directed neighbours, it fails if the gap is halved, an overlapping segment stays skipped, a changed clock or an outside end is dropped, or either sequential rewrite is omitted.
`test_stream_layers.py` checks that both copies keep their base file, that damage in it is repaired, and that a lost layer loses no other.
