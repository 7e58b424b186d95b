# A late first answer marked a right system clock as wrong

- **Found by** the model tester of the daemon, as a lead; reproduced by a model developer, who also found the suspend.
- **Showed as** no ceiling extension at the next reboot, if the first answer came over 4,000 s after the start, or after a suspend.
- **Cause.** The comparison added the largest drift to the system clock, and left out the time that the counter had missed.
- **Fix.** The drift widens the tolerance, and a counter discontinuity moves the recorded system clock.
- **Cost.** A clock that is wrong by less than 500 ppm of the wait counts as right, so the next reboot can wait for that error.
- **Test.** `LateFirstAnswerKeepsTheCeilingExtension` and `SuspendBeforeTheFirstAnswerKeepsTheCeilingExtension` in `tests/host/ceiling_test.cpp`.
