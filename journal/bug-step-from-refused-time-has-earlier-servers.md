# A step from a refused time counted for the wrong servers

**Found by:** the fleet model, with seeds 40587 and 60580. No release has this rule.

**Symptom:** A host got new servers that were 5 s wrong, refused their time, and recorded their correction. Another host's wrong answers from those servers passed.

**Cause:** The correction was attributed to the servers of the last accepted quorum. After a freeze during the refusal, the next answer's step also replaced both steps by their sum.

**Fix:** It also counts for the servers at the refusal, and steps in both directions are kept beside their sum. See [the invariant](audit-positive-evidence.md).

**Test:** `RefusedTimeTest.LaterStepCountsForTheServersThatGaveIt`.
