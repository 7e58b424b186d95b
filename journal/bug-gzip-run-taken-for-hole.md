# A truncated gzip input lost the events after a long run

**Found by:** the model tester of the writer's and the merge's fixes.

**Symptom:** A capture with zero-filled packets gave 10 of 4,990 packets, and an error.

**Cause:** Valid deflate data had 64 zero bytes, which counted as a hole.

**Fix:** The search for holes is deleted. A member without a valid checksum is [omitted whole and reported](bug-damaged-gzip-invents-events.md),
whatever its contents. The error names `gzip -dc`, which also recovers the events after a run.

**Cost:** The events of a truncated member need that manual step.

**Rejected:** Requiring 512 zeros, the size of a sector: a run of about 512 KiB compresses to as many. Valid later blocks prove
nothing, because decoding can resynchronize after a real hole.

**Test:** `test_truncated_member_is_reported_and_recoverable` in `test_damaged_gzip.py`.
