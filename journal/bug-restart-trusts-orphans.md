# A restart trusted servers in orphan mode

**Found by:** the model tester of the bound.

**Symptom:** Four servers with `max_error` drifted in orphan mode. After a restart, a rename or a new `poll_interval`,
their error was 0.06 us, and proved answers were 160 us outside.

**Cause:** Only the healthy root distance was saved, not the last reply with a reference, nor that the root distance had
grown.

**Fix:** Both are saved, are in the distrust record, and pass between the addresses of a machine. The time in holdover
is measured with the server's own timestamps, so a reboot keeps it. An older calibration shows that a server had a
reference but not when, so such an orphan counts with 16 s.

**Cost:** A server that is moved to its own clock for good stays imprecise until its `max_error` is removed.

**Test:** `RestoredStateTest.OrphanStaysInHoldoverAcrossARebootAndAFailover` and
`GrownRootDistanceIsNotTakenForAConstantOne`, and the random test of restarts.
