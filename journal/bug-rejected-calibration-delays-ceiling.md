# No ceiling covered the first answers after a rejected calibration

- **Found by** the model tester of the fixes for order, as a lead; reproduced by a model developer.
- **Showed as** time going backward by 4 s, after a reboot within 10 s of such a start, with servers that were then 5 s behind.
- **Cause.** The save after the first answer was skipped, so that it would not end the alarm `calibration_rejected` at once.
- **Fix.** That save always happens, and only a regular one ends the alarm.
- **Cost.** The rejected file is replaced up to 10 s sooner.
- **Test.** `JumpInvariantTest.CeilingCoversTheFirstAnswersAfterARejectedCalibration`.
