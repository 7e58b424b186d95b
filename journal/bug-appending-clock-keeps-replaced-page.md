# A clock that only appended stayed on a replaced page

**Found by:** a model tester of 0.6.0.

**Symptom:** After a later change of counter, all events were unproved, or wrong by more than the uptime.

**Cause:** The append read the counter of the caller's page, and the writer converted it on the current one.

**Fix:** The append compares the two counter kinds, uses the writer's if they differ, and lets the caller's clock attach
again.
See [the writer's invariant](writer-files.md).

**Test:** `ClockOnAReplacedPageGivesNoValueOfTheWrongCounter`.
