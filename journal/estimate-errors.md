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
