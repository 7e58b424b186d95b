# A damaged block of late events gave no gap

**Found by:** a tester, with random damage in a comparison of `follow` and `merge`.

**Symptom:** A file's events were appended 2 s after their times, and one block was damaged. Without the file's `.writer` file, as after a restore of
only `*.stamps`, the publisher gave no warning, and `follow` exited with 0 after 7 of 8 events.

**Cause:** Without a record, the loss started at the writer's watermark, unless the file's disorder had grown. It ended at the largest time of the
next block. For late events in order that interval is empty, so the loss was dropped.

**Fix:** Without a record, the loss starts at the smallest time in the damaged block's header. If the header is damaged too, it starts at the
previous event less the file's disorder, and for a writer's first block a second before the next block's largest time.

A removed or truncated file had the same fault. Its loss now starts at the time in a remaining header, as far behind the watermark as any indexed event of the writer was,
or a second before the next file's first event, whichever is earliest. The checkpoint keeps that lateness.

**Cost:** Without a record and a header, the gap includes the idle time since the previous event.

**Still open:** Without a record or a header, nothing shows an event that was later than all its neighbours. A writer whose lost blocks were on time, and one whose first lost block was a week late, leave the same bytes.
Only a loss over the whole index would cover both. It would take the completeness of a host's whole history for each removed file of a writer of 0.6.0.

**Tests:** `DamagedLateBlockTest`, `TruncatedLateFileTest` and `WithoutRecordsTheLossOfARemovedFilePrecedesTheNextLateEvent`.
