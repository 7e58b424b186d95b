# The writer ignored the VMClock of its caller's clock

**Found by:** a model tester of 0.6.0.

**Symptom:** In a process that had given up `/dev`, events after a freeze were synchronized and 5 s wrong.

**Cause:** The writer's own clock took the caller's attachment only if it had no page.

**Fix:** It also takes it if only the caller's has the device.
See [the writer's invariant](writer-files.md).

**Test:** `ClockWithoutTheDeviceAdoptsItFromAnother`.
