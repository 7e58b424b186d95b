# Replies that mostly waited hid the liars' steps

- **Found by** a model tester's script for [liars in turns](own-exchange-margins.md), on the real daemon at a machine load of over 60.
- **Showed as** proved answers that missed by 184 us for 20 s, and by 10 us in a control. It stayed unexplained, because the simulations had only short queues.
- **Cause.** The script's servers read their clock only once they were scheduled. With over half of the requests waiting for up to milliseconds, a path's last 16 round trips at times had fewer than four fast ones.
  The jitter, and so the tolerance for a shift, then exceeded the lie of 400 us. One such moment is enough: the tracked interval stays narrow, and no later step narrows it further. Three lies then voted without margins.
  184 us is a lie of 410 us less the third liar's one-way delay of 226 us.
- **Fix.** The four lowest of the last 64 round trips also limit the jitter (`RoundTripHistory`). A path's minimum is known once it has repeated, however many replies wait in between.
- **Test.** `LoadedServerTurnTest` in `tests/host/liar_silence_test.cpp`; 4 of its 60 seeds fail without the fix.

The script's case was rerun on real daemons, with waits of 30 us to 9 ms for 75% of the requests. Before the fix, 10 of 48 runs were wrong, nine of them by 179 to 254 us. After it, none of 48 was.
The table has 2,000 simulated runs in which 40 to 85% of the requests wait.

| Variant | Wrong runs | Remarks |
| --- | --- | --- |
| Before | 335 | |
| The jitter is at most 100 us | 0 | This confirms the cause. It is no fix, because deep queues on honest paths would be shifts. |
| A narrow tracked interval is a shift as soon as the jitter falls | 130; 0 together with the fix | Five tests of honest queues and alternating detours fail. |
| **The last 64 round trips** | 6 | In five of them, at least 75% of the requests wait. The 5,184 traces of liars in turns go from 136 wrong ones to 112. |

What remains is [a start that no rule can see](bug-lie-starts-without-its-margin.md#starts-that-no-rule-can-see): a path whose minimum has not repeated may have queues that empty in one direction at a time.
The calibration keeps 16 round trips, so the longer history starts again at a restart. It costs 384 bytes for each server.
