# The check after a correction widened the bound twice, and ended answers in a detour

**Fixed.** In 0.6.0, [the replay](bound-replay.md) replaced the mechanism below.

**Found by:** the model tester of restarts; the lost check by a model developer, by reading.

**Symptom:** The removal of one honest server in a 1.3 ms detour ended the answers, which 0.4.0 kept. A correction with
a margin of 200 us widened the bound by 400 us. A kill just after a correction restored the error of a third liar.

**Cause:** The check compared the bound with the servers' stored limits. The correction had widened those too, so its
margin counted again. Limits from a detour counted in full if they were less than 1.8 ms wide, although an end beyond
1 ms cannot be served. The calibration did not say that a check was pending, and the save that a correction requests
precedes it.

**Fix:** `CorrectionCheck` uses only the exchanges after the correction, and nothing widens those. An end moves to their
limit if it then stays within 850 us of the other end. Otherwise it moves by the part that the increase of the round
trip over the path's shortest one does not explain, and the check repeats for up to 3 minutes. The near end is
therefore checked in a long detour too. The calibration records a pending check.

**Cost:** One byte in the calibration. If more servers than may lie have misled both the bound and the local clock, and
one of them is removed in a detour, an error at the far end stays until the detour ends or the bound outgrows it. That
was already so for detours above 1.6 ms, and now holds from about 0.65 ms. The replies are the same as those of honest
servers behind a detour.

**Test:** `ServerCorrectionTest.RemovalOfAnHonestServerInAShortDetourKeepsTheAnswers`,
`BoundWidensOnceToWhatTheRemainingServersProve` and `KillAfterACorrectionDoesNotRestoreTheErrorOfAThirdLiar`, and
`ReloadInvariantTest.ReplacementOfAnHonestServerKeepsTheAnswersInAnyDetour`.
