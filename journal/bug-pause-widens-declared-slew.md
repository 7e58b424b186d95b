# A pause widens the margin of a declared slew (open)

- **Found by** the model tester of the clients.
- **Shows as** 680 to 940 us instead of 40 to 80 us, with 10 ppm declared and 8 s between two calls. Half of the packets were
  `unsynchronized`, and 15 of 16 in a converter's first call. No answer is wrong.
- **Cause.** `SystemClockMap::measure_rate_variation` adds the rate error of the neighboring intervals: about 160 ppm if they are
  1 ms long, and 500 ppm without any.
- **Fix.** None was tried. A true declaration does not need the term, but it also covers some false ones, whose intervals
  would become wrong without it. A converter that is called each second adds 5 to 11 us.
- **Expected failure.** `test_declared_slew_limits_the_margin_after_a_pause`.
