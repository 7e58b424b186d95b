# A host that started just after a step back refuted it

**Found by:** a model tester of 0.6.0.

**Symptom:** The servers stepped back by 18 s during a host's reboot. It was back 6 s before the other host noticed, and its earlier answers were `proved`.

**Cause:** The step's interval mixed the two time scales.

**Fix:** A step has an interval on each, and a witness must cover both. See [the invariant](audit-positive-evidence.md).

**Test:** `WitnessTest.HostThatStartsJustAfterAStepBackDoesNotRefuteIt` and `FleetModelTest`.
