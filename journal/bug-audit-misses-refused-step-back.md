# A refused step back of under 30 s across a reboot passed

**Found by:** a model tester of the audit's first fixes.

**Symptom:** Servers that were 18 s ahead were corrected during a short reboot. The host recorded its wait, and the earlier answers stayed `proved` unless that boot answered.

**Cause:** The audit allowed two leads of the ceiling, because the last save can follow the last record.

**Fix:** It allows one. A later save raises the ceiling only as far as the host's time has advanced, so a wait of over one lead is a step, also after a power loss.
Recording the refused time in the alarm was not needed, and would not help existing histories. See [the invariant](audit-positive-evidence.md).

**Test:** `StepEvidenceTest.RefusedStepBackBelowTheCeilingLeadContradictsEarlierAnswers`.
