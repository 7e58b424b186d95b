# A restart restored the bound from before a migration or a contradiction

- **Found by** a model tester of 0.6.0.
- **Showed as** proved answers that missed by up to 182 us for 15 s, after a kill between the recovery and the next successful save.
- **Cause.** A start looked for the interruption in the page's 64 segments, and an acquisition overwrites those within 3 s.
- **Fix.** Each discontinuity, contradiction, retraction, undecided month end and new page changes an *epoch* in the file `distrust`. A saved bound is restored only if its calibration has the same epoch. A second epoch does that for the rate after a VMClock disruption.
- **Rejected.** The counter value of the interruption: after a backward jump it is lower than that of the invalid save. An immediate save: the disk may be full.
- **Cost.** A kill before the next save, at most 10 s later, resumes without a bound. The old page answers meanwhile. Without the file, only the page's segments show an interruption.
- **Follow-up.** A model tester found that a late load after a reboot rejected every rate that was saved after an earlier migration, because the new `distrust` had the epoch 0. That value now means that no disruption is known. `LateLoadResumesARateThatWasSavedAfterAMigration` shows it.
- **Test.** `CounterFaultTest.RestartRestoresNoBoundFromBeforeAnInterruption`.
