# A reboot on a full disk trusted refuted declarations again

- **Found by** a model tester of the unreleased slots.
- **Showed as** answers that all missed true time by up to 257 us, without an end.
- **Cause.** A slot had no servers, so the states came from the calibration of before the fault.
- **Fix.** A slot lists each suspect or disproved declaration. See [the invariant](ceiling-slots.md).
- **Test.** `SavedDistrustTest.OutlastsRebootsOnAFullDisk`.
