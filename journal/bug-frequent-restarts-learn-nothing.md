# A daemon that restarted every few seconds learned nothing

**Found by:** the independent check; the effect in a detour by a model developer's test.

**Symptom:** No rate after 17 saves in 163 s. With a restart every 3 s, 65% of the reads in 5 minutes of a detour had no
answer.

**Cause:** Acquisition takes 16 s and a block about 7 s, and the calibration had neither the first exchanges nor the
open block.

**Fix:** Version 4 saves up to 128 first exchanges for each server. A process that has not yet closed a block closes one
in the copy that it saves. The calibration also keeps which servers have contradicted themselves.

**Cost:** Up to 5 KB for each server in a calibration of the first 16 s.

**Test:** `RestoredStateTest.FrequentRestartsStillAcquireARate`, `FrequentRestartsKeepTheAnswersThroughADetour` and
`ServerThatContradictedItselfStaysMarked`.
