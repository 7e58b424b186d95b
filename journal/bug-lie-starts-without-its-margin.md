# A lie that starts with a step can get too small a margin

**Status:** open. It needs more than f different liars within 3 minutes. Proved answers can then be wrong by up to the lie, for up to a window.

- **Found by** a model tester, who classified from ground truth the first wrong answer in 5,184 scripted traces of liars that take turns (12 kinds of turns, 9 networks, polls of 1, 4 and 16 s).
  177 traces are wrong before their first contradiction. With 0.5.0, 200 are; at 16 s, 110 with either. 23 traces, all at 16 s, are right with 0.5.0, without a contradiction, and wrong now.
- **Tests.** `tests/bound/missing_margin_test.cpp` asserts each open cause, and the recovery.

The traces are grouped by the least visible start among the lies of the last 3 minutes, in units of [the tolerance](../docs/reference/bound.md#shift-margins) beyond the drift.
The drift is that of the published rate limits since the last exchange within the jitter of the lowest round trip.

| Start of the lie | Traces | Cause |
| --- | --- | --- |
| Below the tolerance | 156, of which 104 at 16 s | The limit moves no further than drift and queues can move it. |
| One to two tolerances | 17 | The margin rises gradually from zero, so that liars cannot [switch on an honest path's margin](bug-liars-put-margin-on-honest-path.md). A part of the lie stays in the vote. |
| Within eight exchanges of a restart | 4 | Up to eight round trips, `find_jitter` returns four times the excess of the fourth lowest, which is then a median or a maximum and no quartile. **Fixed:** the calibration has the last 16 round trips, in place of one that it kept only for a steady path. |

## What 0.5.0 stated

Its manual counted any shift at an unchanged round trip on a route that had been steady for 16 exchanges, and any above the median wait on another route. It made no exception for the drift between polls,
for jumps below 20 us or 31 us, for a queue in the first exchange, for a root distance that rises with the lie, or for a relay. By that text, about 160 of the 177 traces start visibly. Its code did not keep that statement either.

## The interval without declarations

Each round logs one set of margins, and `BoundWindow::find_undeclared_snapshot` replays them. A server whose earlier offset the declared bound excludes gets no margin for it.
If two false declarations and two liars move that bound off a near honest server, the server's own later lie has no margin in the undeclared interval either, which then misses true time.
The same exchanges without declarations give a right bound. This was scripted on the estimator alone, without the host's checks of declarations; none of 720 random traces with false declarations showed it.

## Possible fixes, not tried

- Detect shifts with the rate limits of the server's own exchanges. The whole margin could then apply from the threshold on.
- Log a second set of margins for the undeclared interval, which changes the saved state.
