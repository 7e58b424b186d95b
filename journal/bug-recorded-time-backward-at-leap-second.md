# Recorded times went backward at a leap second

**Found by:** a model tester of 0.6.0.

**Symptom:** Estimates passed midnight until the daemon's next publication, and then returned to it.

**Cause:** A segment that ends at the leap continued its line.

**Fix:** A flag marks such a segment, and its estimate stays at midnight for the inserted second.
See [the writer's invariant](writer-files.md).

**Test:** `EstimateStandsAtMidnightWithoutAPublicationInTheInsertedSecond`.
