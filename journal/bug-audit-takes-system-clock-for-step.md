# A corrected system clock contradicted a healthy history

**Found by:** a model tester of the audit's first fixes. No release has the bug.

**Symptom:** A host booted with its system clock 100 s ahead, which was corrected before the first quorum. The audit found a step back, and contradicted all earlier answers.

**Cause:** The audit subtracts the alarm's wait from the ceiling. It took the ceiling from the system time at the alarm, but the host had taken it at its start.

**Fix:** It uses the highest system time that the boot has recorded. A correction in the instant between the daemon's start and its first clock sample would still look like a step. See [the invariant](audit-positive-evidence.md).

**Test:** `StepEvidenceTest.WaitForACorrectedSystemClockIsNoStep` and `FleetModelTest`.
