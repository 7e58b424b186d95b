# Liars widen the holdover of a daemon that has run for seconds (open)

- **Found by** the independent check, once it replayed the hosts with faults too.
- **Shows as** a bound that grows up to 1.5 times as fast as with the liars silent, after a run of 10 to 25 s, which breaks promise 2. The widths then differ by up to 36%.
  It showed in about half of the runs, and only on the three hosts with the faulty NIC mock, which poll every 250 ms. On the other hosts with faults, the largest excess was 3%.
- **Cause.** A log is compacted after 256 new rounds, with the spacing of a full window: 4.3 s. That left a run of 15 s so few rounds that its rate bound rose from 2 to 9 ppm.
  The liars' replies added rounds, so the host with them reached that point first.
- **Two fixes were undone,** because each changes all later rounds of a host and made another test fail. The check leaves those three hosts out of its replay.

  | Fix | The recorded trace | Failure |
  | --- | --- | --- |
  | A spacing in proportion to a young log's age (2511717b) | Right | The mean worst host of `busy-queues` fell to 0.864, below its limit of 0.90. On 144 new seeds it fell from 0.942 to 0.936, which may be noise. |
  | Compacting a young log only if that widens nothing (b0dcb88b) | Right | `reboots-in-correlated-queues` broke promise 2 for 4 s, as in [the other open case](bug-liars-widen-bound-briefly.md). |

- **Test.** The expected failure in `tests/system/test_open_liar_bugs.py`.
