# After a restart, two ended lies and a new one were a contradiction

- **Found by** a model tester of 0.6.0, on the real daemon.
- **Showed as** a contradiction and 3 s without answers, when a third server stepped after a restart.
- **Cause.** The calibration had each server's mark, but not that a vote had explained it.
- **Fix.** [Only a mark without a margin counts](own-exchange-margins.md), and a restored mark never does.
- **Test.** `LiesThatEndedBeforeARestartDoNotAddToALaterOne` in `tests/bound/successive_liars_test.cpp`.
