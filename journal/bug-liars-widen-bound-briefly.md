# Liars' replies can widen the bound for seconds

**Status:** open. No answer is wrong.

- **Found by** the swarm, once [the honest width](honest-width.md) had lost its floor and its 50% allowance. About 0.3% of the scenarios fail the `liars` rule.
- **Shows as** a bound that is wider than with the liars silent, mostly for under 15 s and by up to four times. Truthful servers in their place would do the same.
- **Test.** `LiarsThatCompleteACommonShiftWidenTheBoundByAtMostThatShift` in `tests/bound/liar_width_test.cpp` scripts the second cause. `swarm --seed 55102 --hosts 2 --declare 0.94 --count 5000` shows the first.

22 failures were traced:

| Cause | Why it stays |
| --- | --- |
| After an outage or a detour, a move of the window drops the exchanges that gave the rate limits. The liars' replies make the host move it, while without them it [waits, or refuses](bug-liars-move-window.md). Most failures are of this kind. | Two attempts let every host defer such a move, by 3 minutes or up to 12. Each removed about half of the failures, but kept a wrong bound beyond the 3 minutes of `RampingLieOfAllServersEndsWithTheLiarWindow`. |
| A liar's shift completes the f + 1 that [drop the previous bound](bug-liars-discard-prior.md), when honest paths shift too. That bound had hidden their margins. | With 2f + 1 shifts, a short freeze beside two dead servers would keep a wrong bound. |
| The second estimator starts from a saved state, so its drift limits for a server differ slightly, and it missed one shift of an honest path. | It is an error of the comparison. |
