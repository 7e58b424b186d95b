# Liars can put a margin on an honest path

**Status:** fixed. [A server's shifts are detected with the drift limits of its own exchanges](own-exchange-margins.md). No answer was wrong.

- **Found by** [the second estimator](honest-width.md), in 11 of 5,000 swarm scenarios (`--seed 7104 --hosts 2`), which fail the `liars` rule.
- **Shows as** a bound that is wider than with the liars silent, for up to about 40 s at a time. In the three cases that were traced it was 1.7 to 3 times as wide.
- **Cause,** in those three: the host gives an honest path a shift margin that an estimator without the liars' exchanges does not give it. The detection of a shift uses the voted rate limits, which
  every server affects. The other eight exceed the rule only between updates, by little, and their cause is not established.
- **In the short swarm,** scenario 27 showed it with the polls of 2b80d73d: a margin of 306 us against 51 us, on 6 of 1,571 answers of one host.
- **Test.** The first scenario is in `scenarios/regressions`. Any change of the polls moves the remaining symptom to another seed, so
  `LiarWidthTest.LiarsDoNotRevealASwapOfAnHonestPath` scripts it: a swap of 80 to 220 us after a gap of 8 s, which only the liars' narrower drift limits revealed.
