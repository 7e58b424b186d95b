# `restamp` took a new counter's values for the old counter's

**Found by:** a model tester of 0.6.0.

**Symptom:** After a change from the TSC to `CLOCK_MONOTONIC_RAW`, values that the history did not have yet got the time at which the TSC had them.

**Cause:** Only recorded values counted as ambiguous.

**Fix:** A value is `unknown` if two sources of the boot may have had it. The last source has no upper limit while its daemon runs, so the old values convert only from a history that ends with a stop. Values of a later start that the history lacks entirely remain undetected.

**Test:** `CounterJumpIndexTest.NewSourceMayRepeatTheValuesThatItHasNotRecordedYet`.
