# A host paired a correction with the next error

**Found by:** a model tester of the audit's first fixes.

**Symptom:** The servers were 200 ms wrong twice. A host that ran from the first fault into the second had its wrong answers `proved`, although another host had recorded all four steps.

**Cause:** A host that had recorded a step was exempt from the others' conclusions about it.

**Fix:** A pair does not cancel if another host pairs one of its steps with a step that this host did not record. The host that saw more keeps its pairs.
Without such a host, the records equal those of right servers with one excursion. See [the invariant](audit-positive-evidence.md).

**Test:** `WitnessTest.CorrectionAndALaterErrorDoNotCancelIfAnotherHostSawTheFirstError`. The fleet model repeats no error, because its oracle cannot decide those worlds.
