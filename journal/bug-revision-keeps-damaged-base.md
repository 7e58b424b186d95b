# A revision kept a damaged base, and its late file was deleted

**Found by:** a tester of layers. No release had it.

**Symptom:** One byte of an 11 MB layer changed, a late event arrived, and `list-merged --delete` removed both stamp files. After the other merger had lost its disk,
or with both copies damaged, `follow` printed none of 1,300,001 events. Before [layers](stream-layers.md), the revision repaired the file, and all events survived.

**Cause:** A revision omitted the checksum of a layer above 8 MiB if a peer's manifest listed it. Both mergers did so, and the late file counted as stored twice,
although a layer can be read only with those below it.

**Fix:** A merger verifies every file that a new revision keeps. It also checks the size, because a file that had grown passed the checksum and was never replaced.

**Cost:** Each copy reads the slice once for each revision. For 800 million events in memory that takes 0.37 s, beside 0.06 s for the rest; the rewrite before layers took 22 s.

**Still open:** Nothing but a reader finds damage in a slice that is never revised.

**Tests:** `test_revision_repairs_a_segment_that_it_does_not_decode` and `test_restart_replaces_a_layer_that_has_grown`.
