# The audit ignored a step after which the host gave no answer

**Found by:** a model tester of 0.6.0.

**Symptom:** Servers that were 18 s behind were corrected, and the host refused the jump. The audit passed the earlier answers, for good after a reboot. So it did for a 200 ms step in a 4 ms detour.

**Cause:** Steps were found only between two answers.

**Fix:** Wide intervals and refused times are compared too, in the audit and in the retention. See [the invariant](audit-positive-evidence.md).

**Test:** `StepEvidenceTest.RefusedStepForwardContradictsEarlierAnswers`, `RefusedStepBackAfterARebootContradictsEarlierAnswers` and `StepInADetourContradictsEarlierAnswers`.
