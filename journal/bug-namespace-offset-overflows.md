# A history with huge clock samples overflowed the time namespace's offset

- **Found by** the history fuzzer, before any release had the code.
- **Showed as** a signed overflow in `SystemClockMap`, which `restamp` and `merge` feed from the history.
- **Cause.** The correction for another time namespace grew with the counter's bracket, which a history does not limit.
- **Fix.** The corrected `CLOCK_MONOTONIC` stays in the range of the stored values. It costs two comparisons for each sample.
- **Test.** `huge-namespace-offset` in `tests/fuzz/corpus/history`.
