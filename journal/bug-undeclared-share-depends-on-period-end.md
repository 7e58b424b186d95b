# "Proved without declarations" depended on `--to`

**Found by:** a model tester of 0.6.0.

**Symptom:** With a paused daemon, it was 37 of 37 s, and 6 of 38 s with a `--to` that was one second later.

**Cause:** A long span got one grade without declarations, by its widest bound.

**Fix:** A part of over 2 s is divided where that bound passes the tolerance.

**Test:** `SpanGraderTest.TimeThatIsProvedWithoutDeclarationsDoesNotDependOnThePeriodsEnd`.
