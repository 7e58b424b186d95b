# One liar ended all declarations, or the bound, because of two old findings

**Found by:** the model tester of the bound.

**Symptom:** With two declarations ignored for over 3 minutes, one short lie widened the interval from 67 to 850 us, or
ended the answers in a detour.

**Cause:** Each exchange of a suspect path renewed its conflict, and disproofs counted for ever. The liar was then the
third.

**Fix:** Only the change to suspect or disproved counts, for 3 minutes. A disproof from before a restart counts from the
start.

**Cost:** None.

**Test:** `StaleEvidenceTest.OldConflictsDoNotAddToThatOfOneLiar` and `OldDisproofsDoNotAddToThatOfOneLiar`.
