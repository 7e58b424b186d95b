# A damaged block of late events gave no gap

**Found by:** a tester, with random damage in a comparison of `follow` and `merge`.

**Symptom:** A file's events were appended 2 s after their times, and one block was damaged. Without the file's `.writer` file, as after a restore of
only `*.stamps`, the publisher gave no warning, and `follow` exited with 0 after 7 of 8 events.

**Cause:** Without a record, the loss started at the writer's watermark, unless the file's disorder had grown. It ended at the largest time of the
next block. For late events in order that interval is empty, so the loss was dropped.

**Fix:** Without a record, the loss starts at the smallest time in the damaged block's header. If the header is damaged too, it starts at the
previous event less the file's disorder, and for a writer's first block a second before the next block's largest time.

**Cost:** Without a record and a header, the gap includes the idle time since the previous event.

**Still open:** Without a record, nothing gives the times of a removed or truncated file, so its loss still starts at the watermark.

**Test:** `DamagedLateBlockTest`.
