# The audit listed a passing instant as a violation

**Found by:** the checker of the model testers' cluster record.

**Symptom:** One of 2.4 million passing reads, with a bound of 212 us, was inside a period above the tolerance of 250 us.

**Cause:** A slew that moves the served time across the middle of its limits lowers the bound and raises it again. `SpanGrader` gave a part
the grade of its two ends. The report also joined violations that were up to 2 ms apart.

**Fix:** The grader divides a slew where the bound is lowest. Violations are no longer joined.

**Cost:** A report can list more violations, for less time.

**Test:** `SpanGraderTest.BoundThatIsWithinTheToleranceOnlyDuringASlewIsNoViolation`.
