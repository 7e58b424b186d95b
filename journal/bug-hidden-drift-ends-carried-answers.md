# Retained hidden drift ends carried answers

- **Found by** the model tester of the carried interval's fixes, on real daemons.
- **Status.** The lost answers are closed by [the quiet-direction bound](quiet-direction-bound.md), which keeps 99% in the tests of flaps and crashes, but has no 50 us bound. Open with `route_floors = true`. Two attempts failed. Commits e56654d and 00c24d0 caused it, and stay because they remove [wrong answers](bug-step-offsets-fast-drift.md).
- **Symptom.** Each case has `route_floors = true`, six honest servers and a 3 ms detour of the requests. No answer was wrong. The causes come from reading the code.

| Case | Now | Before | Probable cause |
| --- | --- | --- | --- |
| 1. Declared delays, no other fault | 87 to 88% of the first minute's bounds within 50 us; 36 of 40 hosts exceed it, up to about 310 us | 99 to 100%; 4 of 40 | `retained_us` in `move_end` keeps the jump's hidden movement until a block moves by less than half the noise. |
| 2. Declared delays, a second step of 500 us | 23% within 50 us; all 8 hosts at 850 us or more 100 s later | 86% | The retained `hidden_us` is in `possible_us`, which a counted step adds to the permanent `shown_us`. |
| 3. The replies flap by 500 us every 10 s | 152 to 166 of 260 s unanswered with 40 us jitter; 76 to 106 s without; 110 s if the flaps stop | At most 0.4 s; 0; 30 s | As case 2, and `offset_us`. |
| 4. A crash 3 s after a 500 us step, 4 s polls, 40 us jitter | 118 s unanswered | 18 s | The step is charged with the slope of `initialize_ramps`. |
| 5. Crashes 12 s apart | 20 cost 42 s of answers with 40 us jitter; 5 leave 56% of declared bounds within 50 us | 0; 84% | Each start has unreliable levels and a new initial slope, while `hidden_us` is saved. |

The expected failures are in `tests/system/test_carried_availability.py`. Cases 1 and 2 have no test.

[The second fix of the wrong answers](bug-step-offsets-fast-drift.md#the-second-fix) made case 3 worse: with 40 us jitter, about 68% of four traces is answered instead of 86%.

Tried on top of that fix, and not kept:

- **Retaining only the net movement since the jump,** instead of adding each block's rise. Case 3 rose from 68% to 70%, and cases 1 and 2 gained at most 1.2 points.
  Four of ten remaining misses grew, by up to 33 us.
- **The first slope after a restart over the whole block.** The interval between the lowest delays is then unknown and counts as a fifth of a block, so each crash
  charges five times the rise. Case 5 went from 86% to 99.8% answered, but one of 1,800 directed traces with crashes became wrong, by 5 us.

The model tester of bb169040 found more cases, which have no test. An outage of 45 to 90 s in a detour cost 3 to 36 s of answers on 12 of 20 daemons, and on 10 before that commit.
In one replayed trace each, the commit lowered the answered share from 92% to 45% with five servers silent for 60 s, and from 94% to 77% with a 1 ms reply queue.
