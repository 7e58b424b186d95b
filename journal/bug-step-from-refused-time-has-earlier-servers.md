# A step from a refused time counted for the wrong servers

**Found by:** the fleet model, with seed 40587. No release has this rule.

**Symptom:** A host got new servers that were 5 s wrong, refused their time, and recorded their correction. Another host's wrong answers from those servers passed.

**Cause:** The correction was attributed to the servers of the last accepted quorum.

**Fix:** It also counts for the servers at the refusal. See [the invariant](audit-positive-evidence.md).

**Test:** `WitnessTest.StepFromARefusedTimeCountsForTheServersThatGaveIt`.
