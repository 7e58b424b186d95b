# Frequent reloads kept the estimator from learning

**Found by:** the model tester of the bound.

**Symptom:** With an unchanged reload every 5 s, answers ended after 95 s of a detour. From a cold start, no rate was
ever saved.

**Cause:** Each reload rebuilt the estimator from its saved state, without the open block, the first exchanges or the
servers' limits. It also restarted the poll schedule and dropped the requests in flight.

**Fix:** `Estimator::reconfigure` moves each server's state to its new index, and an unchanged reload changes nothing. A
renamed server keeps its kiss codes too.

**Cost:** An unchanged reload no longer starts a burst of polls.

**What failed:** The burst of an unchanged reload had hidden that a lookup which ends the bound started none. It does
now.

**Test:** `ReloadInvariantTest.UnchangedReloadChangesNoAnswer` compares every answer of two worlds with the same faults,
of which one has 200 reloads. `RestoredStateTest.RenamedServerKeepsItsDenial`.
