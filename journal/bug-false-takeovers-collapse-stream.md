# False takeovers collapse a loaded stream

- **Found by** a cluster run: 112 mergers, 8 billion events a second, and jobs of 11 s on saturated links.
- **Shows as** 4,964 takeovers with 1,379 recoveries, while 8 mergers died. Each merger counted 67 of its 111 peers as unavailable on average, and the stream lagged by 116 s.
- **Cause.** Two rules assumed that a job is shorter than the takeover timeout. A silence of 1.5 s moved slices that were already being merged. And a peer returned only once its oldest running slice had reached the observer's of 1.5 to 3 s ago, which a busy peer may never do.
  The repeated merges and repairs added load, and so more takeovers.
- **Fix.** *Load alone neither starts nor prolongs a takeover.* The silence timeout, and the lag that counts as caught up, are at least the observer's own job duration. A peer that is merging returns once it has *started* its current slices.
  Three related mistakes were found by reading, and have no test of their own: one failed status read reclaimed all delegations, a job for an already stored slice reset the job duration, and finishing a taken-over slice did not count as an advance.
- **Cost.** A dead merger is taken over after one job's duration, if that exceeds `--takeover-timeout`.
- **Tests.** `StreamProgressTest.LostHeartbeatsOfBusyMergersRepeatFewMerges` and `PausedMergerReturnsDuringAnOverload`. See also [who merges a slice](stream-progress.md).

## In the model

32 mergers merge 320 slices. Every 2 s, one of them sends or receives no status for up to 6 s. Each cell has a load of 95%, and then of 150%.

| Rules | Slices merged twice | Time to drain, in jobs (ideal: 10 to 11) | Observers that still exclude a paused peer 20 s after it resumes (two seeds) |
| --- | --- | --- | --- |
| Before | 186; 240 | 22.4; 25.0 | 11; 31 |
| Without the longer timeout | 96; 133 | 17.1; 16.5 | 0; 0 |
| Without the new return | 1; 0 | 12.9; 12.1 | 1; 31 |
| After | 1; 0 | 12.8; 12.1 | 0; 0 |

Over 120 further seeds, the worst values were 4 slices and 13.5 jobs.

## With real processes

16 mergers of one thread shared four cores of a busy machine, with 80 slices of 60 million events. Two at a time were stopped for 2.5 s, up to twelve times. Readers checked every event.

| Two seeds | Before | After |
| --- | --- | --- |
| Logged takeovers, including the start's | 230; 249 | 33; 22 |
| Merges, including 2 to 4 revisions | 132; 134 | 84; 84 |
| Seconds until the last exit | 58; 50 | 29; 34 |

On twelve cores, the jobs were shorter than the pauses, and both builds took the paused mergers over: 92 and 91 merges.

[A second cluster run](stream-speed.md#after-at-8-billion), with sources written in advance, did not collapse. The logs of the first show both single observers that lost most peers at once, and single peers that all observers lost. They do not say why those heartbeats were late, or for how long.
