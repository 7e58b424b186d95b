# A restart forgot which servers had lied in turns

- **Found by** the model tester of the core, by reading; reproduced on the estimator by a model developer.
- **Showed as** proved bounds that excluded true time after a restart, while pairs of servers [took turns](bug-liars-take-turns.md) to lie.
- **Cause.** The calibration had neither the margins of shifted servers nor the evidence that a route is steady, so the next shifts
  did not count either. A reload that corrected a server, tolerated fewer liars or changed the oscillator's limits lost the same state.
- **Fix.** All these paths keep one record for each server, with its mark, its margin and its steady width. The server may have shifted back
  unobserved, so the restored margin applies in both directions. It keeps its expiry.
- **Cost.** Calibration version 5, with up to 33 more bytes for each server. For up to 3 minutes after a shift, a restart widens both
  limits of that server instead of none.
- **Remains.** A server's first shift after the last save is a lie whose start the new daemon cannot see, which is [still open](bug-liars-take-turns.md#open).
- **Test.** `LiesThatContinueAfterARestartNeverOutvoteTrueTime` in `tests/bound/alternating_liar_test.cpp`; 13 of its 60 seeds fail without the fix.
  The other `LiesThatContinueAfter*` tests and `CorrectedServerKeepsItsShiftMargin` cover the three reloads. `tests/host/restored_state_test.cpp` reads stored calibrations of versions 4 and 5.
