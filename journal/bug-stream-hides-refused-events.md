# The stream hid refused events

**Found by:** a model tester of 0.6.0.

**Symptom:** Complete slices had 500 of 20,000 events, and `list-merged` released the only record of that.

**Cause:** Nothing read the refused count.

**Fix:** A rise of the count is a loss, and the file is kept.
See [the host's completeness](host-completeness.md).

**Test:** `RefusedEventsAreAGap`, `test_refused_events_are_a_gap_and_their_file_is_kept`.
