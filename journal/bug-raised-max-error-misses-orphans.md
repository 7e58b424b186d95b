# A raised `max_error` did not reach servers that had lost their reference

**Found by:** the model tester of restarts; the three related cases by a model developer, by reading.

**Symptom:** After a reload that corrected `max_error` from 5 us, answers stayed 285 us outside their bound while the
servers were in orphan mode.

**Cause:** The last reply with a reference was stored as an error, into which the old `max_error` was already folded.
Three more paths lowered the error of a server in holdover:

- Any change of `max_error`, also a raise, made a root distance that had grown count as constant and healthy again.
- The distrust record was written only for the first reply with a reference. A server that moved to a distant source
  and then to its own clock had 0.2 ms in place of 4 ms after a kill.
- A reload dropped the evidence about an address that a name had left and later returned to.

**Fix:** The reply is stored with its root distance and the part that `max_error` does not replace, and the error is
computed when it is used. Only the removal of `max_error` forgets evidence. The record is written whenever a reply has
a larger error than its predecessor extrapolates to, or a lower stratum. A reload keeps the evidence of earlier
addresses.

**Cost:** 8 bytes for each server in the calibration. A server whose error is growing can cause one write to the runtime
directory for each reply. An appliance whose constant root distance has changed needs its `max_error` removed and added.

**Test:** `ServerCorrectionTest.RaisedMaxErrorAppliesToOrphans` and
`OnlyTheRemovalOfMaxErrorEndsTheDistrustOfAGrownRootDistance`, `RestoredStateTest.ErrorThatGrewAfterTheLastSaveOutlastsAKill`
and `ReloadKeepsTheEvidenceOfAnEarlierAddress`, and `ReloadInvariantTest.RaisedMaxErrorAppliesInEveryStateOfAServer`.
