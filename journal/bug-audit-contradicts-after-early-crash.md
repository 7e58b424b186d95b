# A crash soon after a boot contradicted all earlier answers

**Found by:** the model tester who checked the fixes of the audit.

**Symptom:** The daemon was killed 4 to 30 s after a boot, and restarted with lower, true declarations. The audit contradicted
the answers of earlier boots, although no record was lost.

**Cause:** The kept page's ring still began with its first segment, which the audit took for a new page and so for lost records.

**Fix:** A restart has recovered the page if its first span reaches back into the last block.

**Cost:** None.

**Test:** `LateEvidenceTest.CrashSoonAfterABootThatKeepsThePageContradictsNothing`.
