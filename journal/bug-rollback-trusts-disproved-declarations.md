# The audit passed declarations that a rollback trusted again

**Found by:** a model tester of 0.6.0.

**Symptom:** After a rollback, 0.5.0 used six declarations that 0.6.0 had disproved. The audit passed answers that missed by 4 ms.

**Cause:** 0.5.0 cannot read the newer calibration, and a disproof applied only to earlier uses.

**Fix:** The audit applies it to later uses too. An earlier release still trusts those declarations, so remove them before a rollback. See [the invariant](audit-positive-evidence.md).

**Test:** `StepEvidenceTest.DisproofAppliesToALaterUseAfterTheHostHasLostIt`.
