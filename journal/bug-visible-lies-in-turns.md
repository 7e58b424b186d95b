# Lies in turns with visible steps gave wrong answers after a contradiction

- **Found by** a model tester of 0.6.0, on the real daemon with default settings.
- **Showed as** proved answers that missed by up to 306 us, for 1 to 7 s of 70. Two pairs of servers took turns of 0.3 s, with steps of 410 to 470 us.
- **Cause.** Such steps cause contradictions, and each contradiction dropped all shift margins. The next first round counted four lies together. The earlier searches had stopped checking at the first contradiction.
- **Fix.** [The margins outlast a contradiction](own-exchange-margins.md), unless the servers show a jump of the counter.
- **Test.** `LiarTurnTest`, and `FourLiarsAreNotFollowedForALiarWindowEvenAfterARestart` in `tests/bound/contradiction_test.cpp`. `AlternatingLiarTest` now checks after contradictions too.
- **What remains.** Three stale lies beside three honest servers still leave no time in the vote. That looks like the start of a freeze, so it stays a contradiction, and such turns cost 14 to 38 s of answers in 70.
