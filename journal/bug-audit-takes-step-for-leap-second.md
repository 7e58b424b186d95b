# The audit took any step of 1 s at the end of a month for a leap second

**Found by:** a model tester of 0.6.0.

**Symptom:** Servers that were 1 s behind were corrected in an outage over a month's end, and the earlier answers were `proved`.

**Cause:** The date and the size decided.

**Fix:** It is a step if the host raised a contradiction, or had a recent quorum and applied no leap second. A real leap second that no server announces can now fail the earlier answers. See [the invariant](audit-positive-evidence.md).

**Test:** `MonthEndStepTest` and `AnnouncedLeapSecondTest`.
