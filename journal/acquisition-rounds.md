# One rule for the polls of a start

## Problem

An unknown rate widens the bound by 1 ms a second, so regular polls are too slow until the rate limits have converged. Two rules covered parts of that:

- A round of 320 ms, if the rate limits were 600 ppm apart and the answer would end within 0.5 s. Interleaved exchanges are older than that, so [answers lapsed](bug-cold-start-bound-expires.md).
- A burst at slow polls, when an estimate appeared or disappeared. An estimate of 100 ms [used it up](bug-wide-estimate-consumes-burst.md).

## Design

**Invariant: while the rate limits are over 40 ppm apart, a round is no longer than the bound can last.** `AcquisitionPolicy` divides what the bound
has left of 2 ms by the rate's width and by 1.5 rounds, the age of a quorum of interleaved exchanges. Without an answer, it uses the bound that the latest exchange
would give. The rule has no state, so nothing can use it up. At slow polls it gives rounds that about double, as the burst did.

The scheduler shortens the round that is running, where the old rule waited for the next. Longer rounds compensate each short one, and a schedule that is 32 rounds ahead gets none,
so the mean request rate is unchanged. A calibrated host never gets a short round, however near its bound is to 1 ms.

| Case | Before | After |
| --- | --- | --- |
| Cold start, interleaved servers, 750 us each way | 6 s without answers | None |
| Servers advertise 100 ms for the first 30 s, at polls of 8 or 16 s | Lasting answers 112 s or more after they recover | Within two polls |

The first good exchange of an interleaved server arrives a poll late, which is why the second case takes over one poll.

Rejected on paper: a threshold on the bound's growth in one poll interval, in place of the fixed 40 ppm. At 16 s polls, one that is low enough for the first case also catches calibrated hosts in a detour.

**Tests.** `ColdStartPollingTest` and `SlowPollingTest`.

## Independent test

The model tester ran 132 starts against 0.5.0: 11 kinds, polls of 1, 4 and 16 s, paths of 30 and 600 us, with and without interleaved mode. Two kinds were worse.

| Case | 0.5.0 | The rule above | Now |
| --- | --- | --- | --- |
| Only two servers answer for 90 s, at 16 s polls: requests to each | 15 | 41 | 15 |
| The same: time without answers after the others return | 5 s | 44 to 53 s | 5 s |
| Servers send `RATE` within 2 s of a request, at 4 s polls and 600 us: requests in 30 minutes | 443 | 191 | 438 |
| The same, interleaved: time without answers | 22 s | 48 s | 10 s |

- **Something could use the rule up:** exchanges without a quorum caused short rounds until the schedule was 32 rounds ahead. Each server now causes one until they are a quorum.
  One for each server even with a quorum failed `ContradictionCostsSeconds` at 16 s.
- **A second short round drew a second `RATE`,** which counted as the server's policy and doubled the interval for an hour. A server that has limited the host now skips short rounds.

**Cost.** With 600 us paths, a cold start sends 4 more requests to each server in its first minute than 0.5.0 at polls of 1 s, 14 more at 4 s and 21 more at 16 s.
0.5.0 gave no answers for up to 34 s there. With 30 us paths the counts are equal.
