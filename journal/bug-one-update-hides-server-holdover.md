# One fall of the root distance disabled the checks of the reference timestamp

**Found by:** the model tester of the core; the source and the interleaved age by a model developer, by reading.

**Symptom:** The root distance of six servers fell once, from 450 to 400 us. In a later holdover their reference timestamp stopped or became zero. The host kept
`max_error = "5us"`, and proved answers were up to 174 us outside their bound.

**Cause:** A server that had shown an update took a separate branch, without the checks for a missing reference timestamp, its usual age or another source.
In interleaved mode, a measurement also paired one exchange's time with the next one's reference age, so irregular polls made a stopped timestamp seem to advance.

**Fix:** An update or a constant value now only decides how much of the root distance `max_error` replaces, and an update counts only for the source that it named. One check of the
reference timestamp applies to every server. A measurement has the age of its own exchange.

**Rejected, by reasoning:** Counting the age from the last update alone. chronyd skips updates and changes its poll interval, and would often have counted with its advertised value. A rise of the root
distance therefore restarts the count, up to an age of 128 s. A fall undoes that, and so does not let jitter hide a stopped timestamp.

**Cost:** Every server without a reference timestamp counts with its advertised value. So does one that changes its source, until its root distance next falls. A server whose
root distance grows too slowly to show in its header counts with a larger error in a gap of over twice its usual update interval. The old and the new daemon polled the same healthy
chronyd and `curlew-server` processes for 40 s before and after a restart, three times. The mean errors used were within 12% in 29 of 30 pairs; the other, a chronyd that
skips most updates, had 3.9 us in place of 2.2 us.

**Test:** `ConstantDistanceTest`, `ServerErrorLimitTest.GrowingDistanceAccountsForIrregularUpdates` and `InterleavedModeTest.ReferenceAgeIsThatOfTheCompletedExchange`.
