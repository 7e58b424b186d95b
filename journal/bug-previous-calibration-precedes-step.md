# The previous calibration had the ceiling from before a step

- **Found by** the model tester of the daemon, once; reproduced by a model developer.
- **Showed as** time going backward by 6.7 s after a step of all servers, a corrupt `calibration`, and a reboot with the servers behind.
- **Cause.** The step caused one save at once. For up to 10 s, `calibration.old` then had a ceiling below the served time.
- **Fix.** A second save follows each save that raises the ceiling by over 15 s.
- **Cost.** One more save after a step, a reboot or a series of failed saves.
- **Test.** `JumpInvariantTest.PreviousCalibrationCoversTheAnswersAfterAStep`.
