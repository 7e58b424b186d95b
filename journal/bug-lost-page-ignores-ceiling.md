# A restart without the page served time 297 s backward

- **Found by** the model tester of restarts.
- **Showed as** every answer going backward after the page was deleted between two daemons of one boot, while the servers were behind.
- **Cause.** The ceiling applied only after a reboot. Within a boot the page was assumed to be the one that had served the time.
- **Fix.** The page vouches for the order only if it has reached the last answer in the calibration. Otherwise the host answers only above that answer, extrapolated on the same counter with 500 ppm of slack. The saved ceiling itself would have cost 30 s at each restart of a container, and would not have covered the holdover of a page without a daemon.
- **Cost.** After a lost page, honest servers wait 2 ms plus 0.05% of the age of the last saved answer. A consent that is not saved yet must be given again after a kill.
- **Test.** `tests/host/ceiling_test.cpp`: `LostPageDoesNotLetServersTurnTimeBack`, `LostPageStillOrdersHoldoverPastTheCeiling`, and `JumpModelTest` with random events.

The first version limited the extrapolation to 10 minutes past the ceiling, so that the slack of a long downtime would not delay honest
servers. The model tester of the fixes went 30 s backward with it after 11 minutes of failed saves. The slack now shrinks after 10 minutes
and is subtracted after 20 (`LostPageIsOrderedAfterSavesHaveFailed`). After such a long time without a save, a lying majority can still
repeat up to 0.1% of it: see `bug-ceiling-without-a-disk.md`.
