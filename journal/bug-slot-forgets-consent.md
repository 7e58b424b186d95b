# A restart forgot a backward consent on a full disk

- **Found by** a model tester of the unreleased slots.
- **Showed as** `behind_served_time` for the size of the accepted jump.
- **Cause.** A slot with a lower ceiling counted as newer only in the boot of the calibration.
- **Fix.** A slot names the calibration that it follows. See [the invariant](ceiling-slots.md).
- **Test.** `JumpInvariantTest.SlotKeepsABackwardConsentAfterARebootWithAFullDisk`.
