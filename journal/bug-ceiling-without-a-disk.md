# Time can go backward across a reboot if saves have stopped and most servers lie (partly open)

- **Found by** the model reviewer of the promises, by reading.
- **Shows as** answers that repeat earlier times. It needs all three of: over 30 s of answers without a durable save (a failed disk,
  a dead daemon in holdover, or a state directory that cannot be looked up at the next start), a reboot, and more than f servers that
  are then behind by more than the downtime.
- **Cause.** Only the disk and the servers outlast a reboot, and here both have failed.
- **Two worlds.** In one, the host stopped at its last save, and the servers are right. In the other, it served for two more minutes
  without a save, and the servers are a minute behind. The calibration and the replies after the reboot are the same.
- **Removed.** Every case with a working disk and a running daemon (`bug-ceiling-left-behind.md`), and a calibration that is slow to
  open (`bug-slow-load-ignores-ceiling.md`).
- **Also removed:** every case in which the system clock is right, and the answers without a save plus the downtime last under
  10 minutes. That includes all holdover of a dead daemon. The new boot's system clock, less 2 s, then raises the ceiling. It counts
  only if it agreed with the first answer of the previous daemon, so a clock that is always wrong costs nothing.
- **Cost.** If the system clock is ahead for the first time, a reboot waits for that error, which is at most 10 minutes.
- **Test.** `SystemClockOrdersARebootAfterAnswersPastTheCeiling` and `WrongSystemClockDoesNotDelayTheAnswersAfterAReboot`. The expected failure `OrderSurvivesARebootAfterTheDiskHasFailed` in `tests/host/jump_model_test.cpp`.

| Option | Why not |
| --- | --- |
| End each segment at the durable ceiling | Each disk fault of 30 s would stop the time service, and a host with a read-only disk would never answer. The tests of full and stalled disks require the opposite. |
| A ceiling that covers the 141 s of holdover | Every reboot would wait for three minutes, and a failed disk still outlasts it. |
| Let the system clock raise the ceiling by any amount | A real-time clock in local time, which is corrected after each boot, would cost hours at every reboot. |
| Overwrite a preallocated ceiling file | It helps on a full disk only, and not on a file system that copies on write. Not built. |
