# After one reboot, the host followed forward jumps of 90 days

- **Found by** the model tester of restarts.
- **Showed as** answers that were 30 days wrong, without consent, on a host that had rebooted and synchronized normally.
- **Cause.** Evidence for a jump was added to the anchor, which only ever advanced, and was saved with it.
- **Fix.** The anchor is always the last answer that readers could get. An allowance is a separate value, is never saved, and ends at the next answer. A restarted daemon takes the last answer from the ring of the page, so an unsaved first answer also ends it. A restart in the same boot without a calibration, or with another counter, also got the 90 days, as the model tester of the core found; it now has only the system clock as evidence. The anchor of a calibration from 0.4.0 or earlier is ignored. The first version ignored it only above the ceiling, and an upgrade with a fast system clock then lost 25 s.
- **Cost.** The allowance for a suspend does not survive a crash before the next answer. The system clock at the start then gives the evidence.
- **Test.** `tests/host/jump_allowance_test.cpp`: the three `AllowanceOf...` tests, `RestartInTheSameBootGivesNoAllowance`, `AllowanceSavedByRelease040IsNotTakenForServedTime` and `JumpModelTest`.
