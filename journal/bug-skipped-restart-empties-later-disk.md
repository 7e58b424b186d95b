# A crash within a freeze is skipped, and empties a later restart's disk (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** `calibration` not exercised by a later reboot with a kept disk.
- **Cause.** The schedule ignored daemon transitions during a freeze, but kept the disk's state.
- **Fix.** The crash takes effect at the thaw, with its disk.
- **Test.** `DefersACrashWithinAFreezeWithItsDisk`.
