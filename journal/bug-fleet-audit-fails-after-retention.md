# The default fleet audit failed healthy hosts once old files were deleted

**Found by:** the model tester of the operator's tools.

**Symptom:** A host whose size limit had deleted more of its history had a gap at the start of the period.

**Cause:** The period began at the first record of any host.

**Fix:** It begins at the latest first record of the histories that the limit has shortened: those with at least eight
files, of which the first is not number 1. A new host, or one that lost its files, still fails.

**Cost:** The default period was that of the shortest such history, which [hid violations](bug-fleet-audit-hides-early-violation.md).
Now each such host has its own start.

**Test:** `tests/system/test_fleet_retention.py`.
