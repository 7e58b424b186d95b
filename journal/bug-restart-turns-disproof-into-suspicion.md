# A restart turned a disproved declaration into a suspect one

- **Found by** a model tester of 0.6.0.
- **Showed as** a declaration that the servers could confirm again, if it was disproved while saves failed.
- **Cause.** The first untrusted state won, and the calibration preceded the file `distrust`.
- **Fix.** The worse state wins.
- **Test.** `RestoredStateTest.DisproofInTheDistrustRecordOverridesASavedSuspicion`.
