# A host proves that it lacks no event

## The problem

In 0.6.0 a time was complete unless a rule objected. The writer's registration was empty, so a truncated file, removed last files and a killed writer looked alike, and
the publisher chose the kill. Testers showed nine ways to get `complete` slices without confirmed events.

## The invariants

1. *A time is complete only if no confirmed event is missing and no writer recorded a loss.* Confirmed means synced, or written in the current boot. A kill, a reboot or a power loss alone gives no gap.
2. *A file is identified by its header, and an event's time is chosen once.*
3. *A listing is durable before it is visible, and the publisher continues only index files that it wrote.*

The writer keeps a [record](../docs/reference/stamp-file.md#registration) of each file in its locked registration. `classify_file` compares file and record for the publisher, `list-merged` and `merge`.
What a file lacks is a *loss* in the listing, with its offsets and times, until the file returns. A loss takes a slice's completeness. What a reindexed or restored writer lacks is only a gap, because an earlier index may have listed it.

## Options

| Option | Result |
| --- | --- |
| A gap for every file without a last block | No state, but every kill and reboot would stop the readers. |
| A record that is updated only at each sync | Misses flushed events of a killed writer, and their times. The record follows each write instead: one `pwrite` of 64 bytes. |
| A record that is synced only at a file's creation and end | Built first. After a reboot the record could be out of date, so a lost file's gap had to reach the present, which a tester showed as a false gap in live slices. Syncing it with each sync of the file removed that case from the code. |
| A gap from the last watermark to a fixed time after the next one | That was 0.6.0. It misses late events and long watermark delays. The record has the time range, and the largest lateness. |
| Rewinding the writer's position when a file returns | Files that were deleted since would become losses. A separate job indexes only the lost bytes. |
| Each loss takes a slice's completeness | Built first. A restored backup, or a rebuilt index, then turned merged history into permanent gaps. |
| The sequence number of each page in the listing, against restored pages | The listing would grow with the pages. They carry the listing's mark of a copy instead, and 32 are checked in each update. |
| An orderly stop of the publisher excuses unclosed writers at the next boot | A snapshot taken after that stop gives the same files. The unit stops after the applications instead, and so sees them end. |

An empty registration means a writer of 0.6.0, whose missing file is a loss. A new one therefore gets its size with `ftruncate`, which a power loss keeps with the name.

## Tests

`IndexFaultModelTest` runs real writers and the publisher on a model of the disk, and compares each complete slice with the confirmed events. Each seed has kills, power losses, renames and restarts, and one of three sets of faults.

| Faults | A gap is | Seeds that fail with 0.6.0 |
| --- | --- | --- |
| Deletion of merged files; a lost checkpoint or index | Never allowed | 25 of 30 |
| Any file is moved away and restored | Not allowed at the end | 30 of 30 |
| Removal, truncation, damage, failed syncs, refusals | Allowed | 24 of 30 |

10,002 seeds pass; `CURLEW_MODEL_SEED_COUNT` sets their number. The model found three defects of the new code: a restored file with no further block kept its loss, a rotation appended to a truncated file,
and a file of an earlier boot counted as possibly alive. A run of 8 hosts on ext4 images, with 123 faults in 150 s, had no violation in the stream and no gap from a power loss.

## Cost

Against 45846d31, at 2 million events a second for 8 s with a file every 2 s and a running publisher. Four alternating runs on a loaded machine; median and range.

| | 0.6.0 | Now |
| --- | --- | --- |
| `append_event` | 38.0 ns (36.0 to 42.6) | 36.9 ns (34.4 to 39.8) |
| CPU time of the application | 1.48 s (1.46 to 1.61) | 1.52 s (1.41 to 1.60) |
| `close_file` | 5.8 ms (4.2 to 12.4) | 7.4 ms (5.9 to 20.0) |
| CPU time of the publisher in 10 s | 61 ms (59 to 70) | 68 ms (65 to 71) |

A busy writer has two syncs every 0.5 s instead of one, and one more for each file. It holds one more descriptor. The listing has the same two syncs, and one more rename.
A failed writer stops its host's watermark until it is closed, which the manual already said.

## What remains

- A writer of 0.6.0 has no records. Its failure, the truncation of a file without a final name, and the growth of a moved file do not show.
- A late event that no merger has listed is hidden if both its file and the index are lost. The publisher then has the same files as after `list-merged`.
  After the loss of only the checkpoint, the index shows whether it has listed the file, unless a pruned page or a refusal is in the file's time.
- An application that is killed over a second after its publisher was stopped by hand, and before a reboot, gives an unproved gap.
- Events from before an estimate that no file of an earlier boot dates have no time. They are sorted at the publisher's time, once.
