# A full checkpoint dropped its oldest disproofs

**Found by:** a model, by reading `encode_step_checkpoint`.

**Symptom:** After 1,024 later disproofs of other declarations, restored files with wrong answers were graded `proved`.

**Cause:** The encoder kept the last 1,024 disproofs, and no record of the others.

**Fix:** The checkpoint stores the time of the latest omitted disproof or use of a declaration, plus the 3 minutes for which a liar counts.
All earlier answers are contradicted.

**Cost:** Past that limit, right answers in restored files are contradicted too.

**Test:** `StepCheckpointTest.DisproofsBeyondTheSizeLimitStillContradictRestoredFiles`.
