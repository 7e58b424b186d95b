# An observed power loss became a gap after eight more reboots

**Found by:** the author of [the unproved gap](stream-rollback.md#a-rollback-that-no-merger-observed), by reading.

**Symptom:** A slice of the downtime had a gap when it was recomputed.

**Cause:** The listing kept 32 boots, and a merger's observations only 8.

**Fix:** The observations keep every boot that a listing can need. They drop one that ended in an orderly way, so they are usually smaller than before.

**Test:** `ObservedPowerLossesHaveNoGapAfterAnyFurtherReboots`.
