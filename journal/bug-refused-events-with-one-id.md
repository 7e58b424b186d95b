# Refused events with one identifier were not reported

**Found by:** a model tester of 0.6.0.

**Symptom:** 19,500 refusals gave a successful close and a count of 0.

**Cause:** An equal identifier counted as a retry.

**Fix:** A retry also needs the same stamp or captured counter.
See [the writer's invariant](writer-files.md).

**Test:** `CountsRefusedEventsWithOneIdentifierWithoutAFurtherCall`.
