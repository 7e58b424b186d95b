# An upgrade from 0.4.0 left a permanent defect

**Found by:** the model tester of the audit's fixes.

**Symptom:** 0.4.0 had deleted files for its size limit. Every later audit listed lost files, and a freeze contradicted the whole history, even with every file restored.

**Cause:** Each checkpoint copied the unknown step of its predecessor, and the audit applied it although no block was missing.

**Fix:** Restored files replace a checkpoint with unknown steps if they reach it, have no unknown step, and show each of its known steps. The next deletion stores that result.
The defect is listed only if an unknown step contradicts answers in the period.

**Cost:** Without the files, a freeze still contradicts all earlier answers. Assuming that they had no step [passes wrong answers](bug-retention-forgets-step-back.md).

**Test:** `StepCheckpointTest.UnknownStepsAreNoDefectWithoutAStepForward`, `RestoringEveryFileRemovesUnknownSteps` and `RestoringEveryFileKeepsTheContradictionsOfItsSteps`.
