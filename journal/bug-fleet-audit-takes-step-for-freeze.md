# One host that could not see a step cancelled it for the fleet

**Found by:** a model tester of 0.6.0.

**Symptom:** Adding a host that outvoted the stepped servers, reached other ones, or had no exchange after the step turned a failed audit into a pass.

**Cause:** A witness needed only the same configured addresses, and a quorum that was fresh 5 s later.

**Fix:** It needs more than f of the stepped host's votes, accepted by both on both sides, and exchanges after the step. See [the invariant](audit-positive-evidence.md).

**Test:** `WitnessTest` and `FleetModelTest`.
