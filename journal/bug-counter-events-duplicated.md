# Events from before an estimate were misplaced and duplicated

**Found by:** two model testers of 0.6.0.

**Symptom:** They were in the slice of the publisher's present, and again in another one after each reindexing.

**Cause:** Only the checkpoint kept their time, which depended on when they were indexed.

**Fix:** The publisher dates them once in `.placement.ID`, by its own estimate if no file has one. `merge` and
`list-merged` read that file.
See [the host's completeness](host-completeness.md).

**Test:** `CounterEventsOf*`, `test_counter_events_keep_the_time_of_the_merge_in_a_new_index`.
