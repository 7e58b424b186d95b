# A reader reported a gap for an event that its host still had

**Status:** Fixed.

**Found by:** `scripts/check-stream.sh --seed=1`, in about one run of 30.

**Symptom:** A merger was cut off from both holders of a slice, and recomputed it with a late event. The host had deleted the slice's other files, so that revision had no listing
version. A reader saw it, and then reached only the other two mergers, which had not yet merged the event. It returned the slice with a gap, and two seconds later as complete. A reader
that had not yet returned the slice would have exited with 1.

**Cause:** The reader took "a quorum lacks an event" for a loss, unless the quorum's listing version was lower. But only a wholly merged listing sets that version, and versions of
two indexes have no order. The stream's model had no reader, and the reader's model had no hosts, so neither could see a false gap.

**Fix:** Each file of a manifest has the watermark of the listing that had its last merged block, and each source that of its wholly merged listing. A quorum's `complete`
becomes a gap only if its listing is the later one. A merger stores a new listing version whenever that listing has a gap, so the wait ends if the event is really lost.

| Order of listings | Result in the model |
| --- | --- |
| The source's number of late changes, as before | False gaps in 2 of 12 seeds |
| Watermark, then the number of late changes | A false gap in seed 1100: a new index restarts the count while the watermark stalls |
| Watermark alone, and a tie waits | None in 9,000 new seeds |

A reader keeps waiting, until its restart, if the only revision with the event is lost and the host is never read again. It does not exit with 0.

**Test:** `test_quorum_that_has_not_merged_a_late_event_gives_no_gap`, and `StreamReaderModelTest`, which puts two readers beside the model's mergers.
