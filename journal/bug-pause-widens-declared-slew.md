# A pause widens the margin of a declared slew

- **Found by** the model tester of the clients.
- **Shows as** 680 to 940 us instead of 40 to 80 us, with 10 ppm declared and 8 s between two calls. Half of the packets were
  `unsynchronized`, and 15 of 16 in a converter's first call. No answer is wrong.
- **Cause.** `SystemClockMap::measure_rate_variation` adds the rate error of the neighboring intervals: about 160 ppm if they are
  1 ms long, and 500 ppm without any.
- **Fix.** The term covers some false declarations, so it stays. The converter now also compares the interval with the counter's rate on the page, at which a steered system clock runs, and takes the smaller margin.
  That rate's bound replaces the 160 or 500 ppm. A system clock that runs freely keeps a margin of up to four times its frequency error.
- **Test.** `SystemClockMapTest.CounterRateNarrowsAPauseAndStillCoversAnUndeclaredSlew`, and `test_declared_slew_limits_the_margin_after_a_pause`, which first waits for a rate.
