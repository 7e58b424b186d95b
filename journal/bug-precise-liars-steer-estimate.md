# Liars that advertised no error steered the estimate

**Fixed,** and the cost below is an open bug. The bound held throughout.

- **Found by** the third model tester of the core, on the real daemon.
- **Showed as** an estimate that followed two drifting near servers, which advertised no error, against four exact ones that advertised 30 us or more. In a detour with `route_floors = true`,
  the error grew until the answers ended. The baseline and a constant offset followed such liars too.
- **Cause.** The local clock, the baseline and the offset vote weighed each server by the error that it advertised, so two liars had almost all the weight. The local clock, the baseline, the slope
  acquisition and the alignment after a reboot also counted each entry of a group, although a group has one vote.
- **Fix.** Each of the three results is also computed without the advertised errors. `limit_weighted_value` moves the weighted result toward that one until f + 1 votes have a value at or beyond it.
  Only the most precise entry of a group counts. A floor on the advertised errors would have removed the preference for precise servers even where the others surround them.
- **Cost.** If at most f servers are precise and the others err to one side, the estimate follows the others, because the timestamps are those of the attack. With two exact servers and four
  that wander by 150 us, the largest error in 40 minutes rose from 10 us or less to about 100 us in 6 of 10 runs. With three exact servers it stays at 1 us.
  In 500 swarm scenarios (seed 550917), the share within 50 us fell by 0.1 points with either value of `route_floors`, and availability did not fall.
- **Carried answers.** None missed true time, before or after the fix, in 4,000 scripted runs of this attack with a detour, queues and oscillator ramps. The answered share rose from 57% to 95%; it is 90% with the liars silent.
- **Tests.** `AdvertisedErrorTest`, `SharedVoteWeightTest` and `LieInsideTheBoundKeepsTheAccuracy`.
  `ThreeImpreciseServersOutvoteTwoPreciseOnesUntilAThirdAnswers` is the expected failure of the cost (300 us), and asserts the recovery.
- **Two worlds.** Two precise servers are right and three are 300 us off inside their root distance, or those three are right and the two lie. Every packet is the same, so an estimate is 150 us off in one of them at best.
