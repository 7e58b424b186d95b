# Liars moved the window, or shortened it

- **Found by** a model tester of 0.6.0, on the real daemon with default settings.
- **Showed as** two bugs. Beside two honest servers, two liars with a root distance of 10 s made the interval 20 s wide after 170 s, where their silence gave a holdover of 4 ms.
  Beside three honest servers at 64 s polls, two liars that replied each second made 50 to 100% of the reads unsynchronized, against 0 to 6%.
- **Cause.** The liars' replies counted toward the quorum that moves the window, and toward the poll interval that sets its length. A move accepted any width.
- **Fix.** The window has two lengths: that of all replying servers, and the longest that it could have if f of them were silent. Between the two it moves only if that widens neither the interval nor the rate limits by over 2%.
- **Test.** `WideLiarsThatCompleteAQuorumDoNotExpireTheHoldover` and `FastLiarsDoNotShortenTheWindowOfSlowPolls` in `tests/bound/window_length_test.cpp`.

| Option, by reasoning | Why not |
| --- | --- |
| Always the length of server number 2f + 1 | Two slow liars, or two dead servers, would keep the effect of an earlier wrong majority for 12 minutes in place of 3. |
| Never a move that widens | A wrong interval is narrower than the right one, so it would never expire. |
| No such move while at most 2f servers reply, at any width | The same with two dead servers. A result under 1.6 ms is narrower than the holdover that it replaces, so that move is allowed. A first limit on the width *before* the move let liars narrow it, and then leave 20 s (`LiarSilenceTest`). |

A compaction of a window that does not move now keeps its lookahead. A longer one narrowed the first drift limits, which emptied a liar's limits and so removed the vote that had justified the last move: 3 of 1,500 seeds of `LiarSilenceTest` went from 30 ms to 0.8 s or more.
Moves of 2% add up: beside fast liars, the slow polls' interval is up to 10% wider than with their silence. A limit of 1% gave 7%, but lengthened the window of 5 s polls.

The width after a move includes 4 s of growth. With 22 s, hosts with four replying servers kept their rate limits after each gap, while two further servers forced the move: 75 of 10,000 swarm scenarios and a saved one then [failed the `liars` rule](bug-liars-widen-bound-briefly.md).
With 0 s, liars left rate limits so wide that 4 of 1,500 seeds of `LiarSilenceTest` were at least 13 times too wide. With 4 s one of them fails, by 0.2 us of 48 ms.

## The window had no upper limit

The fixed width of 1.6 ms made a new bug. Four honest servers at 64 s polls reached 812 s in place of 720 s, and at 128 s polls they never moved the window in 2 hours.
A move now waits only while its result is wider than a holdover of the same age, even one with exact rate limits: 3.2 ms for the first 3 minutes, and then the envelope's growth during the wait.
The window is thus bounded by the width that the servers support. Those two cases give 720 s and 1,117 s, and `LiarSilenceTest` fails the same one of 1,500 seeds as before.

**Cost, open.** At 128 s polls the window still exceeds 12 minutes, because a shorter wait lets two liars widen a holdover.
Two slow servers beside 16 s polls lengthen it from 576 s to 713 s. The effect of an earlier wrong majority can last that long. `PollIntervalsOfLiarsDoNotShortenTheLifetime` asserts these. With six replying servers at one poll interval, nothing changes.
