# A server in holdover with a constant root distance keeps its `max_error`

**A limit since 0.6.0,** which [declares the healthy state](declared-healthy-state.md). Test: `HoldoverWithAHealthyHeaderGivesWrongAnswersUntilItEnds`.

**Found by:** a model developer, by reading the code.

**Symptom:** An appliance that loses its antenna and keeps its header is used with `max_error`, although its error
grows.

**Cause:** A root distance that was constant for 2.1 s counted as healthy, even without a reference timestamp.

**Fix:** That now needs a reference timestamp, and not one in the future, which never ages. A second attempt removed two more
observable parts. A reference timestamp is overdue at twice its usual age, and not only after 128 s, in which 1 ppm is 128 us. Another stratum
or reference ID counts like another root distance. A new host needs one update to learn the usual age. Later fixes extended these checks to
[restarts](bug-restart-hides-server-holdover.md) and to [servers that have shown an update](bug-one-update-hides-server-holdover.md).

The rest is open, and no host can fix it: a healthy appliance and one in
holdover whose reference timestamp advances send the same headers. Take a world in which more than f such servers drift
together at 1 ppm, and one in which they are right and the host's oscillator is 1 ppm slower. Every packet and counter
value is the same in both. Refusing `max_error` for all constant root distances would remove its purpose.

**Cost:** A server that sends a zero reference timestamp and a constant root distance above 30 us counts with that
distance. So does one with a constant root distance that ever names another source, until `max_error` is removed and added again.

**Test:** `ServerErrorLimitTest.ConstantDistanceWithoutAReferenceTimestampIsNotHealthy`, `ReferenceTimestampIsOverdueAfterTwiceItsUsualAge`,
`AnotherSourceShowsAHoldoverWithConstantDistance` and `BasicModeTest.ReferenceTimestampInTheFutureCountsAsNone`.
`HoldoverWithConstantDistanceAndAdvancingReferenceTimestamp` is the expected failure.
