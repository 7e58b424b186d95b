# Liars widen the holdover of a daemon that has run for seconds

- **Found by** the independent check, once it replayed the hosts with faults too.
- **Shows as** a bound that grows up to 1.5 times as fast as with the liars silent, after a run of 10 to 25 s, which breaks promise 2. The widths then differ by up to 36%.
  It showed in about half of the runs, and only on the three hosts with the faulty NIC mock, which poll every 250 ms. On the other hosts with faults, the largest excess was 3%.
- **Cause.** A log is compacted after 256 new rounds, with the spacing of a full window: 4.3 s. That left a run of 15 s so few rounds that its rate bound rose from 2 to 9 ppm.
  The liars' replies added rounds, so the host with them reached that point first.
- **Fix.** A log that is younger than half a window is compacted only if that does not widen the bound.
- **A first fix** made the spacing proportional to the log's age. With it, the mean worst host of `busy-queues` fell to 0.864 on the test's six seeds, below its limit of 0.90, and from 0.942 to 0.936 on 144 new ones,
  which is within their noise. This fix, the only other one tried, gives 0.946 on the six.
- **Test.** `tests/system/test_liar_replay.py`.
