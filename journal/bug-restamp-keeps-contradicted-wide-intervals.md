# `restamp` kept wide intervals that the history contradicted

**Found by:** a model tester of 0.6.0.

**Symptom:** In a detour, the servers were 200 ms ahead for 15 s. `restamp` gave a 4 ms interval that missed true time by 196 ms.

**Cause:** A contradiction marked nothing unless the host had answered since the previous one.

**Fix:** It reaches back to the first proof of any width, on that proof's own time scale. See [the invariant](audit-positive-evidence.md).

**Test:** `StepEvidenceTest.UndoneStepInADetourContradictsOnlyItsWideIntervals`.
