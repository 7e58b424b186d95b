# A kill or an exit hid a writer's last refusals

**Found by:** the model that wrote [the host's invariants](host-completeness.md), as their limit.

**Symptom:** A writer refused an event, stayed idle, and was killed or called `exit`. Its slices were `complete`, and `list-merged` released the file.

**Cause:** A refused stamp counted only at the next call, which may be its retry. Other refusals reached the file only with the next event or sync.

**Fix:** Each write and flush sets a flag in the record while a refusal is in no block. A retry clears it, and it is a loss once the writer has ended. Counting the refusal after a timeout was rejected,
because a slow retry would get a gap that nothing ends.

**What remains:** A kill before the next write, which follows within 20 ms unless the disk stalls, loses the flag with the unconfirmed events that filled the buffer.

**Tests:** `PendingRefusalTest`, `RecordsTheLastRefusedStampUntilItIsRetried` and `test_kill_after_a_refusal_is_a_gap`.
