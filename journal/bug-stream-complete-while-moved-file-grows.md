# Slices were complete while a moved file grew

**Found by:** a model tester of 0.6.0.

**Symptom:** After a restart of the publisher, 641 of 900 events were missing from complete slices.

**Cause:** Only the stamp file showed the writer's lock.

**Fix:** The registration is locked too, and the loss follows the record.
See [the host's completeness](host-completeness.md).

**Test:** `GapFollowsAMovedFileWhileItGrows`.
