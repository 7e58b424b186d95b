# A stale slot of `ceiling` hid a newer calibration

- **Found by** a model tester of [the durable ceiling](durable-ceiling.md), before its release.
- **Showed as** time that went back by 15 s across a reboot, after a full disk and then a rollback to 0.6.0 or a late mount.
- **Cause.** The load compared only sequence numbers, which both events repeat.
- **Fix.** A slot must be newer by two of three measures: the sequence number, the counter within one boot, and the ceiling. Later saves continue from the highest sequence number.
- **Cost.** If the disk has been full since an earlier boot, a consent to a backward jump must be repeated at each start, until a calibration is saved.
- **Test.** `StaleSlotWithAHigherSequenceHidesNoNewerCalibration`.
