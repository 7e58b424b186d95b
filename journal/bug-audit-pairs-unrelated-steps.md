# Two unrelated steps cancelled across a reboot

**Found by:** a model tester of 0.6.0.

**Symptom:** The servers' error was -200 ms, 0, +200 ms and 0. A host that rebooted during the second step was `proved` for the first period.

**Cause:** It paired the first step with the third.

**Fix:** Steps pair only within one measured run, and if their sum is known within 10 ms. See [the invariant](audit-positive-evidence.md).

**Test:** `StepEvidenceTest.StepsInTwoBootsDoNotCancel`.
