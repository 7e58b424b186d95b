# A restart served a bound that the servers had contradicted

- **Found by** the model tester of restarts.
- **Showed as** answers that were 60 s wrong, after a kill between a contradiction and the next save.
- **Cause.** Only the newest segment was examined, and a segment that waits for served time has a span but no answer.
- **Fix.** The saved bound is discarded if any segment since the save has no answer at its start. A new page starts with such a segment, so a lost page no longer vouches for a saved bound either.
- **Cost.** With `route_floors = true`, a restart that also loses the page during a detour is unsynchronized until the detour ends.
- **Test.** `tests/host/ceiling_test.cpp`: `KillAfterAContradictionDoesNotRestoreTheSavedBound`.

The first version also counted the segment of an inserted leap second, so a crash just after one lost a carried bound. The model tester
of the core found that; `CrashJustAfterAnInsertedSecondKeepsACarriedBound` in `tests/host/leap_second_test.cpp` covers it.

The finder's reproduction requires that no save follows the contradiction, and the daemon now saves within a second of one. A second model developer
confirmed that this save must stay: only the calibration carries a contradiction across a reboot, after which a bound needs the full quorum. The reproduction was repeated
with the same assertions while saves failed, as in the test. Three runs had no wrong answer; release 0.4.0 had 727,680 in 738,080 reads.
