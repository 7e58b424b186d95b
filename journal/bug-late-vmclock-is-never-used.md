# A VMClock that appeared after the start was never used

- **Found by** a model tester of 0.6.0.
- **Showed as** reads that were 5 s wrong after a freeze that the device reported.
- **Cause.** The default device was opened once.
- **Fix.** The daemon tries again every 2 s, and readers attach again when they see its flag. The history states freeze detection from the next start on.
- **Test.** `test_default_device_that_appears_after_the_start_is_used`.
