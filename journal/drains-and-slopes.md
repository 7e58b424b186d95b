# Drains, and slopes that queues bend

## Problem

Two of 20,000 swarm scenarios lost coverage. Both were blamed on wrong floors. One had no floor at all:
a wrong path rate limit had moved the bound.

## Method

The vote hides most errors of one path, but a queue that all paths share, or two liars, remove that
protection. A scratch driver therefore ran swarm scenarios on one host with one to three servers, f = 0 and no liars, and always served the
compensated limits while there was a floor. *Dense* runs add a lasting detour of 0.45 to 5.4 ms. One path
costs 9 ms, against 900 ms for a swarm scenario. Plots of the true delays beside the floors gave each cause.

Each failing scenario then ran with 60 seeds of noise. That *corpus* chose among fixes, and new scenarios measured them.

| Code | Dense runs of one path | With an uncovered answer |
| --- | --- | --- |
| With only the guard by the estimated rate | 122,608 | 17 |
| And the drain detector | 245,505 | 2 |
| All changes below | about 163,000 | 3 |

## What each change gains

Each row adds one change to those above it. The corpus grew, so compare only within a row.

| Change | Failing runs | Cost |
| --- | --- | --- |
| The voted slopes stay 1 ppm from the estimated rate | 30 to 17 of 90,000 | None measured |
| A CUSUM test finds a drain from its own edge | 431 to 16 of the corpus | 0.3 points within 50 us on noisy detours |
| The likely fall stays in the margin | 20 to 11 | 0.3 points |
| A slope spans at least 12 s | 11 to 10; the largest miss, 427 us | None |
| An adopted floor excludes the widening of a stale edge | One run, 408 us, after a crash | None |
| A falling direction's slope allows for the opposite noise | 10 to 5 | None |
| A fall counts half as much again, up to 30 us | 10 to 4 or 6 for its two uses, without the row above | Up to 0.9 points |
| A drain's likely fall leaves the floor at once | None; 14 to 0 in 96 variants of two cases of the independent search | 0.7 points on a default site |
| Slopes that contradict the envelope are suspended for 3 minutes | 6 of 64 opposite ramps | None |
| The step to a detour is not noise | Unchanged | Gains 1.1 points of proved share on storm, and 3.5 within 50 us on a recorded reverse queue |

The four rows before the last began with failures of the independent search. Its variants were watched while they
were chosen, so only its new seeds are evidence for them.

With these, the layer no longer needs to be off for f = 0 or loose for f = 1. It outvotes two paths at any f instead.

The costs above came from replayed traces, which poll once a second. With the host's own faster polls, correlated queues raised
false alarms, and charging each at once cost 10 to 13 points on three realistic detours (tuned site: 97.6 to 86.3%). Charging only
after six consecutive falling samples gives 96.2%, with the same failures in the corpus.

## Tried and dropped

| Option | Result |
| --- | --- |
| Twice the round trip's change as a slope's error | 96.7 to 78.3% on the recorded full queue |
| No slope with an error above 300 or 600 us | 2 points less behind a sawtooth |
| Every certain fall is a drain, even a single one | 96.3 to 77.6% on the recorded reverse queue |
| No upper limit on the CUSUM | A detour's end looks like a drain for minutes: 100 to 99.3% on `standing-queue` |
| The estimated rate, not the middle of the limits, in the CUSUM | No fewer failures |
| The estimate's own error as the guard's margin | No change |
| Margin and exposure add up | 96.3 to 82.1% on the reverse queue |
| A least margin of 12 or 18 us | No fewer failures; 0.5 or 1.2 points of storm's proved share |

## Unequal opposite ramps

If one direction drains x while the other fills y, the timestamps are those of drift by min(x, y) and of one
ordinary ramp. So they contain the case that the path assumption excludes, and the bound can be wrong by up to
min(x, y). Ramps of 100 to 1,000 us over 20 to 400 s confirm that, unless they are fast enough to contradict the envelope.

Distrusting slopes during every drain covers the middle speeds, but a plain 400 us drain then ends the service for the
rest of the detour. Multiplying the round trip's trend in a slope's error did the same, or changed nothing. Neither was kept.

## What is left

The three failures of the last run were a two-way drain against a slow sawtooth (opposite ramps), two sawteeth
without any floor, and 1 us under 14 us of jitter. The first two reach 350 and 250 us with other noise. The independent search
still has misses of up to 20 us, where a drain of 1.5 ppm runs against a sawtooth, or fast packets against a fill.

## The liar window

Shorter windows were measured as the share within 50 us. The age is that at which a server's best limit is replaced.

| Window; age | Recorded full queue | Recorded reverse queue | Sawtooth and detour | 200 random scenarios |
| --- | --- | --- | --- | --- |
| **180 s; 110 s** | 96.7 | 99.6 | 94.5 | 97.76 |
| 120 s; 60 s | 95.6 | 99.6 | 94.5 | 97.75 |
| 90 s; 30 s | 90.9 | 50.9 | 80.7 | 97.74 |

Old evidence helps up to 3 minutes, so the window stays.
