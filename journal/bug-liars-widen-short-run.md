# Liars widen the holdover of a daemon that has run for seconds (open)

- **Found by** the independent check, once it replayed the hosts with faults too.
- **Shows as** a bound that grows up to 1.5 times as fast as with the liars silent, after a run of 10 to 25 s, which breaks promise 2. The widths then differ by up to 36%.
  It showed in about half of the runs, and only on the three hosts with the faulty NIC mock, which poll every 250 ms. On the other hosts with faults, the largest excess was 3%.
- **Cause.** Not examined. The replay starts without a calibration, so its rate limits rest on those few seconds.
- **Fix.** None was tried. The check leaves those three hosts out, and replays the others with faults only in its full form.
- **Test.** The expected failure in `tests/system/test_open_liar_bugs.py`.
