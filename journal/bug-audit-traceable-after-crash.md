# An untraceable host passed the audit around a crash

**Found by:** the model tester of the history and the audit.

**Symptom:** With only `--local` servers, the 3 s before a crash and the 12 s of downtime passed `--fail-on-violation`.

**Cause:** The next daemon wrote the recovered answers before any reply, with stratum 0, and the audit judged each block
alone.

**Fix:** `TraceabilityTracker` keeps each server's last reference through a boot, also from blocks outside the audited
period. Recovered answers are also untraceable if the first replies after the restart are.

**Cost:** None.

**Test:** `TraceabilityTest.AnswersAroundACrashKeepTheirReferences` and
`RecoveredAnswersAlsoGetTheReferencesAfterTheRestart`.
