# The quiet-direction bound followed ramps and server drifts that it could see

**Partly fixed.** Only answers that `route_floors = "quiet_direction"` flags are affected, and only outside [its assumption](../docs/reference/detours.md#the-assumption).

- **Found by** the swarm and the independent search, in about 1 of 3,000 random scenarios.
- **Showed as** answers that missed by up to 440 us until a detour ended.

| Cause | Fix |
| --- | --- |
| A direction counted as quiet at any slope. If it was the only quiet one, a ramp moved one end inward, even faster than the rate limits let true time move. | A run that changes by more than those limits permit is only *possibly* quiet. Each end then also grows as in holdover. |
| An honest server drifted inside its growing root distance, and stepped back. The ends followed the drift but not the step, so the drifts added up. | If the error falls by over 100 us, and the directions move by about that in opposite ways, the end also follows the direction that rose. |

Both rules only add a choice to the largest sum, so the argument for the assumption is unchanged.

| Traces with a wrong answer | Before | After |
| --- | --- | --- |
| 1,500 fabric seeds from 730000, undeclared and declared, which chose the rules | 5 | 0 |
| The 59 saved traces of the search | 15 | 12 |
| The swarm's saved scenarios, below 99.9% | 2 | 1 |

The five realistic detours (24 hosts, seed 7312) answer as before, except `default-site-reroute-step`: 99.72% for 99.85%. Where an answer was wrong, there is now usually none.

**What failed.** A tolerance of 50 us for the ramp left one of the five wrong. A rule for steps that needed both directions to move in one block never applied, because the lowest delay of one shows a step a block before the other's.

**What remains** has two worlds. In ten saved traces, a queue fills or drains about as fast as the oscillator drifts, so that its direction looks steady, while the other is too noisy to show the drift.
A steady oscillator, a steady direction and a queue in the noisy one give the same packets, and that is the case for which the setting exists. In two, [more than f servers have lied](bug-excess-lie-outlasts-liar-window.md).

**Tests.** `test_visible_ramps_and_server_steps_move_no_end` in `tests/system/test_search_bound.py`. `RampInTheOnlyQuietDirectionIsWrongUntilTheDetourEnds` shows what remains.
