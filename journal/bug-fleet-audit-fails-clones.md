# Healthy hosts with one machine ID failed the fleet audit

- **Found by** the model tester of the store's fixes, on generated histories.
- **Showed as** a gap, and exit code 3, for the clone whose retained history was shorter.
- **Cause.** [An earlier fix](bug-fleet-audit-hides-early-violation.md) took all hosts with one machine ID and name for copies,
  which share the earliest start.
- **Fix.** They are copies only if they have the same block at the latest of their starts.
- **Cost.** Such histories are read twice.
- **Test.** `test_clones_of_one_machine_have_their_own_starts` in `tests/system/test_fleet_retention.py`.
