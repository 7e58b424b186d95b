# Drift undid a drain that gave no tighter proof

- **Found by** a tester's lead from [the same drain with a tighter proof](bug-drift-undoes-uncounted-decrease.md), and reproduced in 6 of 3,000 directed traces.
- **Showed as** carried answers up to 26 us outside for minutes, with an ordinary oscillator. A noisy queue ends behind a detour, while the local clock follows a queue
  that slowly fills the other direction. Default answers were not affected.
- **Cause.** The drain was within a few times the old noise, so it had to last almost a minute. Drift raised the delay back to the counted level in that time, and only
  the difference of the two counted.
- **Fix.** A return toward the counted level over six blocks in a row counts as movement. Noise rarely does that. None of the 3,000 traces is wrong now.
- **Cost.** About 0.2 points of `default-site-reroute-step`, which [this table](bug-carried-answer-misses-on-fabric.md) includes. Five blocks cost 2 points, four 19 and three 42.
  A faster return [stays open](bug-step-offsets-fast-drift.md), and a restart begins the count again.
- **Test.** `scenarios/regressions/search/drift-undoes-drain-behind-detour.json`.
