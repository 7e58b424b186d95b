# A change that ends the bound during a detour stops the answers until the detour ends

**Found by:** a model developer, by reading the code.

**Symptom:** With `route_floors = true`, replacing more votes than may lie during a detour of 2 ms or more leaves the
host unsynchronized.

**Cause:** Nothing that the new settings trust has seen the time before the detour.

**Fix:** Open, with [the quiet-direction bound](quiet-direction-bound.md) too. Take a world in which the old servers were right and the new paths have 3 ms forward, and one in which
the old servers were 1.5 ms behind and the new paths have 1.5 ms each way. The host gets the same timestamps in both,
and the operator's change says that the old servers may have been wrong. No answer within 1 ms is right in both. Smaller
changes now keep the answers; see [that entry](bug-correction-keeps-or-drops-bound.md).

**Cost:** Availability, in favor of the bound.

**Test:** `ServerCorrectionTest.ReplacementOfAllServersInADetour` is the expected failure.
