# The watermark advanced after a failed sync

**Found by:** a model tester of 0.6.0.

**Symptom:** Complete slices lacked 206 of 853 flushed events.

**Cause:** The failure was kept only in the file's object, so the next round took the path of an idle writer.

**Fix:** The series has one final error, which stops the watermark and is in the record.
See [the writer's invariant](writer-files.md).

**Test:** `FailedSyncStopsTheWatermarkAndIsAGap`.
