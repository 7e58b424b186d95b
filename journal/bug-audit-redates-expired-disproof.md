# Deleting old files made right answers `contradicted`

**Found by:** the model tester of the operator's tools.

**Symptom:** After the block of a disproof had expired, the oldest remaining block and 2 s more were `contradicted`.

**Cause:** The first block with the disproved flag was taken for the disproof.

**Fix:** A disproof is written together with the block before it, so a flag in the first block of a history is older
than every answer in it.

**Cost:** None.

**Test:** `LateEvidenceTest.OldestRemainingBlockIsNotTakenForAnExpiredDisproof`.
