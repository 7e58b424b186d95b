# A restart without the page served time 297 s backward

- **Found by** the model tester of restarts.
- **Showed as** every answer going backward after the page was deleted between two daemons of one boot, while the servers were behind.
- **Cause.** The ceiling applied only after a reboot. Within a boot the page was assumed to be the one that had served the time.
- **Fix.** The page vouches for the order only if it has reached the last answer in the calibration. Otherwise the host answers only above that answer, extrapolated on the same counter with 500 ppm of slack. The saved ceiling itself would have cost 30 s at each restart of a container, and would not have covered the holdover of a page without a daemon.
- **Cost.** After a lost page, honest servers wait 2 ms plus 0.05% of the age of the last saved answer. A consent that is not saved yet must be given again after a kill.
- **Test.** `tests/host/jump_model_test.cpp`: `LostPageDoesNotLetServersTurnTimeBack`, `LostPageStillOrdersHoldoverPastTheCeiling`, and `JumpModelTest` with random events.
