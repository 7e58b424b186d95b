# A gap ended before the lost events

**Found by:** a model tester of 0.6.0.

**Symptom:** With a watermark delay of 4 s, 135 of 189 lost events were in complete slices.

**Cause:** The gap ended 1 s after the next watermark.

**Fix:** It has the record's time range, or else ends after the writer's next event.
See [the host's completeness](host-completeness.md).

**Test:** `GapCoversEveryEventOfARemovedFile`, `LostLateEventIsALossInItsOldSlice`.
