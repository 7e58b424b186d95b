# A ceiling slot hides a calibration that has no rate yet

- **Found by** a model developer, in 2 of 3,000 scenarios of `swarm --seed 4242 --hosts 6`: 1953 and 2326.
- **Shows as** "a restart did not load the last calibration reported as saved", after two reboots with a full disk.
- **Cause.** A [slot](durable-ceiling.md) from another boot cannot use the calibration's estimator state, whose counter values belong to the earlier boot. It has only its own rate, and in both scenarios neither it
  nor the calibration had one yet. So no learned rate is lost, but the progress toward one is.
- **Fix.** The loader passes the calibration's state as one from an earlier boot; see [the invariant](ceiling-slots.md). A model tester then found that a learned baseline was lost the same way, which this also fixes.
- **Test.** `SecondRebootWithAFullDiskLoadsACalibrationWithoutARate` and `RestartAfterARebootWithAFullDiskKeepsTheBaseline` in `tests/host/ceiling_slot_test.cpp`.
