# The estimate's remaining errors

## Problem

Once the carried interval answered through detours, the misses were errors of the estimate. It followed two near
servers that crept by 6 ppb, followed slow liars during a detour, and had 117 constants.

## Method

A scratch driver replayed about 3,000 traces of 30 kinds through the estimator, with one switch for each mechanism.
The constants were tuned on them by the method of `curlew-bench tune`, and three were set back by hand. The figures
under "Result" are from another seed.

## Causes, and what each change gains

Misses in percent on about 100 hosts, each change on top of the earlier ones.

| Cause | Change | Misses |
| --- | --- | --- |
| During a detour, a shorter multipath member in the intact direction counted wholly as drift of the local clock. Two such paths and two liars were a majority. | The fall counts as error of that path | Multipath with slow liars: 8.8 to 1.9. Small reroutes: 11.8 to 6.1. |
| Accepted offsets were averaged over 340 s, so they crept with the liar | The average covers a quarter of the run | Creep of 6 ppb: 8.6 to 0 |
| The local clock crept too, and a liar's average stayed with it | All averages follow the drift that n - f paths share | Creep with thermal steps: 7.1 to 0. Multipath: back up to 4.7. |
| Falls moved that shared drift, and imprecise offsets replaced precise averages | Only a common fall is evidence, and the gain falls with the precision | Multipath: 4.7 to 1.3 |
| A long average is stale when the local clock wanders | It is shortened by the clock's drift variance | Busy queues: 3.7 to 2.4 |
| After a detour soon after the start, the third lowest round trip was the detour's | The spread is limited by the jitter | Small reroutes: 5.7 to 4.2 |
| A near server without interleaved mode is about 20 us off, and the vote alternated between it and its neighbour | Near rivals are blended by their likelihood | Three recovery failures of the swarm |

## Result

Share within 50 us in percent, on 90 hosts, or 30 oscillators for a recording. The worst hosts decide these figures, so
they move by about one point between seeds.

| Traces | Before | After |
| --- | --- | --- |
| Two near servers creep by 6 ppb | 91.2 | 100 |
| Multipath, idle wake-ups, detour, slow liars | 89.3 | 98.5 |
| Small reroutes, coalescing, detour, slow liars | 91.4 | 98.5 |
| default-site | 99.3 | 99.6 |
| default-site, detour, stepping liars | 96.1 | 94.7 |
| tuned-site, slow liars | 98.2 | 97.4 |
| busy-queues | 98.2 | 97.8 |
| Recorded two-way TCP | 99.85 | 100 |
| The same from a cold start | 45 | 57 |

Three rows lose. In the last two of them the local clock wanders, and the long average is staler than the short one
was. The carried interval also changed between the two builds, which cost the detour row 0.3 points of availability.

## Deleted

No test and no ablation needed the correction of silent paths (a silent path now votes with its average), the second
vote on the first offset (85.2% within 50 us in the first 4 s with two 400 us liars, with and without it), the reset of
all averages, the slope term of a quorum's correction, or the fixed tolerances of the plausibility check. Factors with
one meaning were merged: 52 parameters became 33.

## Failures and wrong guesses

- Limiting a fall to the clock's drift doubled the misses with multipath, and lost thermal steps in a detour.
- Moving the averages with f + 1 paths let two liars and one noisy path move them.
- Ignoring the error that all servers advertise cost no accuracy, but the local clock then followed a common holdover
  during a detour, and the carried interval excluded true time in 2 of 2,600 searched traces. It was restored.
- A weight of 0.26 for equal queues lost coverage in one trace of 1,500, on a two-way ramp.
- Without the lower weight of a short average, a start in a TCP queue was 330 us wrong for 6 s.
- Replacing an average with a much more precise offset brought the creep back.
- Acquiring for 100 s while the slope is uncertain cut the misses of cold starts in two-way TCP from 52% to 37% with
  random start times, but gained little on the recording itself, and needs eight times as many stored exchanges.

## What is left

In two-way TCP from a cold start, one path has an unqueued packet about once a minute, and the rate is wrong by
2 ppm or more for the first two minutes. A fit that pools all paths would do better, but two liars could steer it.
The work for each block is about 7% of `simulate`, so it cannot make that much faster.

# Second pass: cold starts, swaps and constant lies

## Problem

Five rows missed their goals. Splitting the misses of 90 hosts showed whose they were, in percent of the probes:

| Traces | Unsynchronized | Answered, over 50 us wrong |
| --- | --- | --- |
| Cold start in two-way TCP | 0.2 | 40.0 |
| default-site, detour, stepping liars | 0.3 | 4.0 |
| Small reroutes, coalescing, detour, slow liars | 0 | 1.9 |
| Multipath, idle wake-ups, detour, slow liars | 0 | 0.8 |
| Cold start in a one-way TCP queue | 3.3 | 0 |
| `storm-realistic` at 8 polls a second, 60 hosts | 0.75 | 0.06 |

The last two are limits of the bound. In the one-way queue the estimate is within 3 us from the 11th second on.

## Method

A scratch driver replayed 1,000 to 1,700 stored traces of about 35 kinds through the estimator, with a switch for each
rule. A few hosts decide each row, so a row moves by about 0.5 points between equivalent builds, and by 2 between seeds.

## What each change gains

Misses in percent, each change on top of the earlier ones.

| Cause | Change | Misses |
| --- | --- | --- |
| Slopes of single directions were several ppm wrong in two-way TCP | The maximum-margin line between requests and replies | Cold start: 40 to 26 |
| Even with the true rate, tracking missed 25% there, and a batch fit none | The batch fit lasts up to 110 s while a quorum is queued both ways | 26 to 5.3 |
| A false step in a queue made a queued delay the level, with the noise of the idle path | A level settles only on blocks that agree | Two-way TCP after a clean start: 1.5 to 0. Five hard random scenarios: 1.4 to 0.5. |
| A rise that was still settling hid that the other direction's fall shortened the round trip | The vote discounts that rise | Small reroutes: 2.0 to 1.0 |
| After a detour swapped direction in a gap, the stale levels pulled the clock | A fall beyond the envelope moves the level at once | Swaps of 0.1 to 1 ms in gaps of up to 80 s: 6.3 to 0.9 |
| Stepping near liars left only the noisy distant paths | Excluded servers measure the rate while their error is constant | default-site: 5.4 to 2.4 on the first 90 hosts |
| The rules had changed | 16 constants tuned again | default-site: about 0.9 less on fresh hosts |
| The loser of two near servers 15 us apart kept the accepted offset of its first seconds | A near rival is accepted until it has 900 s of history | 5 of 6 slow recoveries of the swarm |
| The served rate lagged the local clock by 20 ppm, but its limits used the clock's error | The lag is added | One wrong rate bound in 2,000 searched traces |

## Result

Share within 50 us in percent, on a seed that chose nothing: 300 hosts, or 20 oscillators for a recording. "After" also
has the wider carried interval, and lacks the rule for near rivals.

| Traces | Before | After | Unsynchronized, before and after |
| --- | --- | --- | --- |
| Cold start in two-way TCP | 57.7 | 94.6 | 0.6, 0 |
| Multipath, idle wake-ups, detour, slow liars | 99.1 | 99.7 | 0, 0 |
| Small reroutes, coalescing, detour, slow liars | 94.7 | 96.5 | 0, 0 |
| default-site, detour, stepping liars | 94.0 | 95.9 | 0.5, 1.7 |
| Cold start in a one-way TCP queue | 96.5 | 96.5 | 3.5, 3.5 |
| busy-queues, 60 hosts | 97.6 | 97.4 | 0, 0 |
| tuned-site, slow liars, 60 hosts | 98.8 | 98.6 | 0, 0 |

## Size

Sixty switches were turned off one at a time, against the traces and the tests. These changed neither, and were deleted:
the random walk of the slope, the discount on the error that all servers advertise, the queueing condition of the rate
check, the drift in an offset's error, the second averaging pass, the frozen levels of outvoted paths, and four error
terms of the first fit. That removed about as many lines and constants as the new rules added.

Most others have a test or a row that needs them. For example, small reroutes lose 46 points without the fall of a level,
8 without the limit on the noise, and 2.4 without outvoting. The files that are easiest to remove whole are small: the
check of the local rate has 25 lines and gains 0.4 points in the swarm and 0.8 on a two-way sawtooth, and the ended
shortcuts have 80 lines and four tests. So deletion alone does not reach 5,000 lines.

## Failures and wrong guesses

- Ignoring a path while both directions settle fixed half of the swaps, but left the clock blind for 50 s when the rate
  had changed in the gap.
- A limit on falls that scales with the filter's own error lost 3 to 5 points on thermal steps of 5 ppm.
- Giving a settling level the noise of its blocks cost 16 points on the recorded detour with reverse TCP.
- Accepting near rivals at any age fixed all six slow recoveries, but two servers that creep by 6 ppb then cost 51 us.
- The tuner's outlier factor of 6 lost up to 2 points on small reroutes with fresh hosts, and was set back.

## What is left

- In several of the worst default-site hosts, a change of load starts a thermal transient and delays the replies by
  100 us at once. The requests then look like a filling queue, and the clock misses about 130 us until the detour ends.
- With small reroutes, honest paths learn new levels every few minutes and slow liars never do, so the liars can drag
  the local clock through a detour.
- The clock still follows a queue that fills during a detour if both directions of its only server are noisy, or if
  replies come only in isolated seconds. No general rule against that was found.
