# A partial restore passed contradicted answers

**Found by:** the model tester of the audit's fixes.

**Symptom:** Restored answers from the 35 s before a freeze, or on false declarations, passed if the file with the evidence was not restored.

**Cause:** The checkpoint kept only the periods between steps of the servers.

**Fix:** Its version 3 also keeps the periods before contradictions and discontinuities, and the disproofs. A disproof reaches back into files that expired earlier,
so the audit applies it to the restored declarations.

**Cost:** With declarations, a deletion also reads the next file. An older checkpoint lacks this evidence; if it has a freeze, the last 35 s of the restored files are contradicted.

**Test:** `StepCheckpointTest.PartialRestoreBeforeAFreezeKeepsTheGrades`, `DeletedDisproofContradictsRestoredFiles` and `DeletedRebootThatLostADisproofContradictsRestoredFiles`.
