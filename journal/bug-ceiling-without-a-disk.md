# Time can go backward across a reboot if saves have stopped and most servers lie

**Status:** closed by the setting `durable_ceiling`, which is [the default since release 0.7.0](durable-ceiling.md).

- **Found by** a model's review of the promises, by reading.
- **Shows as** answers that repeat earlier times. It needs all three of: over 30 s of answers without a durable save (a failed disk,
  a dead daemon in holdover, or a state directory that cannot be looked up at the next start), a reboot, and more than f servers that
  are then behind by more than the downtime.
- **Cause.** Only the disk and the servers outlast a reboot, and here both have failed.
- **Two worlds.** In one, the host stopped at its last save, and the servers are right. In the other, it served for two more minutes
  without a save, and the servers are a minute behind. The calibration and the replies after the reboot are the same.
- **Removed.** Every case with a working disk and a running daemon (`bug-ceiling-left-behind.md`), and a calibration that is slow to
  open (`bug-slow-load-ignores-ceiling.md`).
- **Also removed:** every case in which the system clock is right, at this start and at the previous one. The new boot's system clock,
  less 2 s, then raises the ceiling. It counts only if it agreed with the first answer of the previous daemon, so a clock that is always
  wrong costs nothing. A first version ignored a clock that was over 10 minutes past the ceiling, and so failed after a longer disk fault.
- **Cost.** If the system clock is ahead and was right at the previous start, a reboot waits for that error, however large, with `behind_served_time`.
  `accept-jump` ends the wait, and so does a restart with a corrected clock. A wait of over 10 minutes needs only the correction
  (`bug-fast-system-clock-blocks-reboots.md`).
- **Open** if the system clock is wrong too. No input then differs between the two worlds, so only the first option below could fix it.
- **Test.** In `tests/host/ceiling_test.cpp`: `SystemClockOrdersARebootAfterAnswersPastTheCeiling`, `SystemClockOrdersARebootAfterAnHourWithoutASave`,
  `WrongSystemClockDelaysOnlyTheFirstReboot`, and `DurableCeilingKeepsTheOrderAfterTheDiskHasFailed`.

| Option | Why not |
| --- | --- |
| End each segment at the durable ceiling | Each disk fault of 30 s would stop the time service, and a host with a read-only disk would never answer. The tests of full and stalled disks require the opposite. |
| A ceiling that covers the 141 s of holdover | Every reboot would wait for three minutes, and a failed disk still outlasts it. |
| Overwrite a preallocated ceiling file | It helps on a full disk only, and not on a file system that copies on write. [Built](durable-ceiling.md) as a part of `durable_ceiling`. |
| Keep the ceiling in a file's modification time | It needs no free block, but a failed or read-only disk still has the two worlds. Not built. |
| End the answers at the durable ceiling only while the system clock is wrong | The clock that matters is the next boot's, and a real-time clock can fail during the reboot. Not built. |

Each design must act before the reboot, because the two worlds have the same inputs after it. Before it, the only inputs are those of a host with a failed disk and honest servers, or of
a page without a daemon. So a design keeps the order exactly if it stops answering there, which is what `durable_ceiling` does.
