# A manifest is a lattice, and its state is computed

**Problem.** In 0.6.0 a source's state only rose, and two revisions of a file were ordered by their byte counts. So `complete` absorbed
[every later loss](bug-complete-slice-absorbs-late-loss.md), a [gap outlasted its cause](bug-corrected-from-keeps-gap.md), and a
[union dropped events](bug-union-of-revisions-drops-events.md).

**Invariant.** A manifest stores only values that rise, each in a total order: a source's coverage, its edit number and role, and for each file the
merged bytes and the required end. The state is a function of them. A join without a gap has every event of both inputs, which
`ManifestLatticeTest` checks for all revisions of four blocks.

## Options

| Option | Result |
| --- | --- |
| Order a source by (late change count, state) | Rejected: pruning a page adds a gap, so a recomputation would override a complete revision. |
| Record every merged range, and unite the sets | Rejected: a slice file does not say which block an event came from, so two partial files cannot be united without the host. |
| Take each hole between the listed ranges as skipped when the listing has a gap | Rejected: the holes are mostly other slices' blocks, so a late event in a complete slice with a pruned page would give a false gap. Only a listed loss makes a skipped range. |
| End a gap by raising the merged end to the required one | Rejected: a loss of unknown size requires an offset past any file. A restored file that still grows would then never be read again. A separate *checked* offset rises instead, and a later loss requires one byte more. |

A block that is restored below the merged end cannot be appended. The file is merged again from its start, but only if the listing has every byte that the revision has.
If that transfer ends early, the job starts again without it.

A loss that a rebuilt index finds raises no required end, because an earlier index may have listed its events. It must still make a skipped range: without that, the union dropped events again.

A revision whose local data is damaged still contributes its required ends. A file counts as gone only if, after a new listing, its name has no file, a shorter one or another header.
That must still be so once the host's watermark has advanced by a second, because the publisher lists a rename late. Only a complete slice takes the gap at once: the publisher could prune the file's only trace meanwhile.

## Cost

Against 45846d31, with this change and [the table of lifetimes](stream-membership.md): 2,000 directory sources, 20 million events in 20 slices, 4 threads, a loaded machine, three alternating runs.

| | 0.6.0 | Now |
| --- | --- | --- |
| CPU seconds | 4.45, 4.46, 4.14 | 4.56, 4.46, 4.27 |
| Bytes of a manifest | 56,227 | 56,717 |
| Bytes of `settings` | 2,348 | 24,041 |

An earlier state of the change took 3.70, 3.88 and 3.63 s against 3.53, 3.54 and 3.58. A failed range costs three more requests. Two revisions that skipped different blocks have a gap until the host is read.

## Not closed

A late event whose file is deleted and pruned from the index before any merger lists it leaves a late change and a pruned page. So does a file that `list-merged`
has released, in each slice that the late change spans without an event of it, and a manifest does not store a newer listing version by itself. Taking that for a gap would stop readers in plain use.

## Model

`LossWorld` loses and restores blocks and files under the earlier faults. It fails at its first seed if the state only rises, and if skipped ranges are not recorded.
Ordering files by byte count passes it, because the required end then still gives a gap. `UnionKeepsTheLostBlockAndFetchesTheOtherOneAgain` covers that order.
