# Replacing the wrong servers hid the step from hosts that rebooted

**Found by:** a model tester of 0.6.0.

**Symptom:** One host got six new servers by a reload and recorded the step. The earlier answers of one that got them at a reboot were `proved`.

**Cause:** A step belonged only to the addresses that the host had on both sides.

**Fix:** It belongs to those of the 3 minutes before it. See [the invariant](audit-positive-evidence.md).

**Test:** `WitnessTest.StepToNewServersCountsForAHostThatGetsThemAtAReboot` and `FleetModelTest`.
