# A lie that starts with a step could get too small a margin

**Status:** fixed for every visible start. A lie without one is a limit: it needs more than f different liars within 3 minutes, and proved answers can then be wrong by up to the lie, for up to a window.

- **Found by** a model tester, who classified from ground truth the first wrong answer in 5,184 scripted traces of liars that take turns. 177 were wrong before their first contradiction, and 23 of those, all at 16 s polls, were right with 0.5.0.
- **Fix.** [Margins from a server's own exchanges](own-exchange-margins.md), which has the counts of the rebuilt traces.
- **Tests.** `tests/bound/missing_margin_test.cpp` has one for each cause, and `LiarTurnTest` runs the traces.

| Start of the lie | Cause | Now |
| --- | --- | --- |
| One to two tolerances | The margin rose gradually, and a part of the lie stayed in the vote. | It gets the whole margin. |
| Within the drift of a slow poll | The voted rate limits hid it. | The server's own limits are narrower on a steady route. |
| During or just after a restart | The calibration lacked the round trips and the tracked interval. | It has both. |
| Beside two false declarations and two liars | The declared bound excluded the server's honest offset, so the bound without declarations had no margin for it. | Only the bound without declarations excludes an offset. |
| Within twice the root distance of a server that claims to be a relay | Any such jump was free. | It is a shift, except for what the relay's other end had already moved. |

## Starts that no rule can see

Each has two worlds with the same packets.

| The liar | The honest world |
| --- | --- |
| Steps by less than the jitter and the drift, or ramps | A queue empties in one direction, or the oscillator drifts. |
| Lies only while it answers this host, or falls silent and returns with the same lie | It has been right throughout, and true time is where it says. |
| Starts as its detour ends, after the other limit has aged by the size of the lie | The route returns with another split. |
| Narrows its advertised error to a part that lacks true time | A server's or a relay's error falls. A margin for that would make each vote as wide as its server's largest error of 3 minutes. |
| Is one of five of six servers that step together and stay | The counter jumped. |
