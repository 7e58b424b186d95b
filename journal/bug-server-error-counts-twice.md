# A carried end counted the server's error twice

- **Found by** the model tester of a cluster's record, and with a large root distance by the model tester of the core.
- **Showed as** a declared host with plain NTP servers keeping its 50 us bound for only 1 to 7 s of a detour. With a constant root distance of
  400 us, a detour ended the answers.
- **Cause.** Each path added its server's error to a proof that already included it, and the sum counted as movement, with its margin.
- **Fix.** A path's delays measure the movement of its server's clock. The part of the proof that lies beyond the path's own limit on that
  clock therefore already covers the server's error, and is subtracted from the allowance. A limit never becomes tighter than its proof.
- **Cost.** One more number for each end of a saved path.
- **Test.** The `CarriedServerErrorTest` cases in `tests/bound/carried_target_test.cpp`.

A proof of 25 us leaves 20 us for noise, the step and the margin. In replays of the first minute of a detour, the share of bounds within 50 us is 100% with
1 us of jitter, 94 to 100% with 3 us, and 20 to 60% with 8 us. It is lowest within a minute of a start, when the first slope is not yet confirmed.

**That case stays open,** with the expected failure `DetourInTheFirstMinuteKeepsTheTarget`. On the real daemon and a busy machine, a detour 180 s after the start now
keeps 50 us throughout, but one at 50 s does so for 21 to 90% of its first minute in four runs. The step itself costs about 8 us there, because a queue that follows the oscillator could hide
that much. The host then serves a wider bound, and no wrong one. The remaining terms are margins, and were left alone.

A second attempt removed one term at a time. Cells are the share of bounds within 50 us (%) in that test's minute, over 40 seeds.

| Removed | 3 us of jitter | 5 us | 8 us |
| --- | --- | --- | --- |
| Nothing | 85 | 21 | 13 |
| [What a jump or an opposite queue hides](bug-carried-answer-misses-on-fabric.md) | 88 | 22 | 13 |
| The slope of a ramp toward the other end, or toward both | 86 | 21 | 13 |
| The uncounted decrease at the proof | 86 | 23 | 13 |
| The steadier direction's noise | 93 | 30 | 13 |
| The whole error of the first slope | 99 | 69 | 15 |
| The margin of one third | 100 | 82 | 16 |

Even a first slope that is known exactly would not pass the test. The row has [no slack to give up](bug-step-offsets-fast-drift.md), so none of these was kept.
On a busy machine, the real daemon kept 50 us for 14 to 16%, 20 to 38% and 67 to 79% of a detour's first minute, at 50, 120 and 180 s after the start.
One of those three runs preceded the fix of the jumps.
