# Bounds were refined just before a loss of records

**Found by:** a model that reviewed 0.6.0.

**Symptom:** None was seen: it follows from the code that an alarm in the last 10 s before a power loss leaves 3 minutes of invalid proofs in use.

**Cause:** Only recorded alarms ended the refinement.

**Fix:** Nothing is refined in the 3 minutes before records that a running daemon did not continue. See [the invariant](audit-positive-evidence.md).

**Test:** `StepEvidenceTest.NoBoundIsRefinedInTheLastThreeMinutesBeforeAPowerLoss`.
