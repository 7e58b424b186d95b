# A truncated gzip input lost the events after a long run

**Status:** Fixed by [the checked merge](checked-merge.md), which has no search for holes. `--salvage` gives the events of a truncated member.

**Found by:** the model tester of the writer's and the merge's fixes.

**Symptom:** A capture with zero-filled packets gave 10 of 4,990 packets, and an error.

**Cause:** Valid deflate data had 64 zero bytes, which counted as a hole.

**Fix:** A hole needs 512 zeros, the size of a sector.

**Cost:** A shorter hole in a truncated member is undetected, like any changed byte there.

**Open in 0.5.0:** A run of about 512 KiB compresses to 512 zeros, which still end a truncated member. Valid later blocks prove
nothing, because decoding can resynchronize after a real hole. The test's longer run is the expected failure.

**Test:** `test_truncated_member_keeps_the_events_after_a_long_run`.
