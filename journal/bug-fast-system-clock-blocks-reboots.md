# A real-time clock in local time blocked every reboot

- **Found by** the model tester of the restart fixes.
- **Showed as** `behind_served_time` for 2 hours, although the system clock was corrected 3 s after the boot.
- **Cause.** The system clock raised the ceiling by any amount, and was read only once. Any start after the correction made it count again.
- **Fix.** An extension of over 10 minutes follows the system clock downward, as far as the saved ceiling. A smaller one stays.
- **Cost.** The host still waits until the correction. After 10 minutes without a save, a system clock that is set back to the time of
  wrong servers no longer keeps the order (`bug-ceiling-without-a-disk.md`).
- **Test.** `CorrectionOfTheSystemClockEndsTheWaitAfterEachReboot` and `BackwardStepOfTheSystemClockKeepsTheSavedCeilingAndASmallExtension`.
