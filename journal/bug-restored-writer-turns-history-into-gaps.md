# A restored backup or a rebuilt index turned complete slices into gaps

**Found by:** a model tester of this fix, before its release.

**Symptom:** A restored registration, an open file that was copied before its record, and an old refusal each gave
permanent gaps in merged history.

**Cause:** Each was a loss, although an earlier index had listed those times.

**Fix:** What a reindexed or restored writer lacks is only a gap, and no loss precedes the index's start.
See [the host's completeness](host-completeness.md).

**Test:** `WhatAReindexedWriterLacksIsAGapWithoutALoss`, `RegistrationFromABackupGivesNoLoss`.
