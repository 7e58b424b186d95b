# The saved ceiling fell behind served time

- **Found by** the model tester of restarts, for an outage, and the model tester of the core, for the holdover of an inherited segment.
- **Showed as** time going backward by 5 to 10 s across a reboot with servers that were behind, although the last save was seconds old.
- **Cause.** Only a new publication raised the ceiling. It stood still during an outage and under an inherited segment, and nothing saved it when answers resumed.
- **Fix.** Each save stores at least the last answer, extrapolated to the save, plus 30 s. An answer that is over 15 s from the saved line, as after a boot or a step, starts a save at once.
- **Cost.** One extra save at each boot. A host that reboots while unsynchronized also waits up to 30 s, plus the drift of its counter during the outage.
- **Test.** `tests/host/ceiling_test.cpp`: the `CeilingCovers...` tests.

The extra save first ended the alarm `calibration_rejected` within milliseconds of raising it. It is now left out while that
alarm is active.
