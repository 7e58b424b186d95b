# The carried limit of the 850 us row understated drift inside its assumption

- **Found by** the swarm and a directed search of release 0.4.0.
- **Showed as** true time 53 us outside for 7 s after a cold start in a two-way drain, and 7 and 17 us outside with the estimate 0.9 ms off.
  Ramps of -10 and +7 us/s behind a slowly built queue gave 25 us, and their test had been changed to turn `route_floors` off.
- **Cause.** That row had its own limits, which counted no more than the steadier direction's slope and took back what a returning delay had shown.
  A drain that follows real drift looks like such a return.
- **Fix.** Those limits and their revocation are deleted, and the strict ones serve both rows. The margin of 35% and the cap on movement at
  three quarters of the served distance were one rule twice, and are now a margin of one third. With 35%, `AlternatingRampsAddUp` lost one answer.
- **Cost.** A queue that fills gradually no longer keeps the answers, and `default-site-reroute-step` answered 99.1% in place of 99.8% (9 hosts).
  The carried interval's record is shorter from calibration version 4 on. Version 3 opens with its strict limits.
- **Test.** `start-in-two-way-drain.json` and `revoked-movement-hides-drift.toml` in `scenarios/regressions`, and the restored
  `OppositeRampsThatChangeRoundTripAreNotDrift`. The swarm now fails on one wrong answer, and no longer only below 99.9%.

`GradualQueueThatTheClockIgnoresKeepsTheAnswer` demanded answers while the requests' delay grew by 1.8 ms. An oscillator that slows by 3 ppm, with a
queue of the replies that follows it, gives the same timestamps, so that test required a wrong answer. Its replacement, `GradualQueueKeepsTheAnswerAsLongAsAProof`, requires answers
while the proof lasts, and none afterwards.

Scenario 1770 of the swarm's seed 9916, once 3 us outside, has no wrong answer before or after this change.
