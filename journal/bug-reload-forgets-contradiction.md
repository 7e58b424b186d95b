# A reload or a restart ended the quorum rule after a contradiction

**Found by:** the model testers of the bound and of restarts.

**Symptom:** Three servers stepped by 200 ms while one was silent. The host refused them, but followed them 0.5 s after
an unchanged reload or a restart.

**Cause:** Both went through the estimator's saved state, which omitted the contradiction. A contradiction between
declarations never required the full quorum.

**Fix:** A reload changes the estimator in place. Calibration version 4 has a flag for the contradiction. A kill can
precede any save, so the host also hands the flag, the states of the declarations and the evidence of holdover to the
daemon at each change, which writes them at once to `distrust` in the runtime directory. A start takes the union of both
files, so their order does not matter.

**Cost:** A new calibration version and a new runtime file. The 3 minutes start again at each restart. A kill in the
microseconds between the page's change and that write, or the loss of the runtime directory before the next save, still
forgets.

**What failed:** Inferring the contradiction from an unsynchronized page was rejected by reasoning. It misses a host
that has never answered, cannot say which declarations are suspect, and delays every host whose holdover merely ran out.

**Test:** `ReloadInvariantTest.RestartTrustsNothingThatWasDistrusted`,
`RestoredStateTest.ContradictionBeforeTheFirstAnswerOutlastsAKill`, `test_distrust_record.py`.
