# A rollback to a boot without an estimate gave no gap

**Found by:** a model tester of the unproved gap, before its release.

**Symptom:** The snapshot had an open writer, but its boot had no estimate yet. After an unobserved rollback, `complete` slices lacked half of the confirmed events.

**Cause:** Such a writer has no watermark, which the listing took for "no unclosed writer". No publisher had run in that boot.

**Fix:** The gap starts at the index's last watermark, and no observation of an earlier boot ends it.

**Cost:** A real power loss before a boot's first estimate has that gap too, if a writer is open. `--accept-reboots-before` ends it.

**Test:** `UnclosedWriterIsAGapThatNoEarlierObservationEnds`.
