# A read-only disk improved a grade

**Found by:** a model tester of 0.6.0.

**Symptom:** A host disproved its declarations while its disk was read-only. The audit passed answers that fail if the disk is writable.

**Cause:** The audit did infer the disproof, and graded by the bound without declarations. That was 735 us, so the pass at 1 ms was true. But the contradiction alarm that came with the disproof was lost, and with it the doubt about the last 35 s.

**Fix:** An inferred disproof also contradicts the 35 s before the interruption. Earlier time is still graded by the second bound. See [the invariant](audit-positive-evidence.md).

**Test:** `StepEvidenceTest.LostDisproofContradictsTheLastAnswersBeforeTheLoss`.
