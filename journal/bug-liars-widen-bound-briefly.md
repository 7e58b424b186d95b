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

## Why a window cannot meet both

The window must drop old exchanges even if that widens the bound, because a wrong majority leaves a bound that is too narrow and looks like a right one.
With two replying servers of six, it cannot move at all. Suppose that liars never widen the bound. Two of any four replying servers may be liars, so four may then make no move that two would not.
By the same step, six may make none that four would not. So either no move ever widens the bound, and an ended lie of three servers stays wrong throughout a detour of any length, or some move is one that the liars' silence would have prevented.
Wrong answers are worse than wide ones, so the window moves.

## A later attempt

Of 20,000 new scenarios, 83 failed the rule. The 47 of the first 10,000 were rerun with one mechanism off at a time. Any change of the estimator moves the polls, so only 32 of them still failed after [an unrelated fix](bug-waiting-replies-hide-steps.md).

| Variant | Of those 47, failing |
| --- | --- |
| No move widens the bound (unsound) | 10 |
| No shift drops the previous bound | 30 |
| No margins (unsound) | 19 |
| All three | 3 |
| A move with at most 2f servers waits while it is wider than 1.6 ms, or than a holdover of its wait | 24 |
| **The same with 3.2 ms, the width of a holdover of 3 minutes** | 14 |
| That, and a retry every 2 s in place of 22 s | 11 |
| No move ever waits, which [lets two liars leave an interval of 20 s](bug-liars-move-window.md) | 8 |
