# The history was written later than the documented 10 s

**Found by:** the model tester of the operator's tools.

**Symptom:** An audit 10 s after `--to` found a gap for 13 of 200 healthy hosts. By reading, over 63 segments between
two writes could also leave a gap after a crash.

**Cause:** Both conditions for a write were tested only at a status, and statuses are up to 2 s apart.

**Fix:** The daemon writes when the next status might be too late, and tests the number of unwritten segments at each
publication.

**Cost:** Writes are 8 to 10 s apart, not 10 to 12 s, so there are about a fifth more blocks and syncs.

**Test:** `RecordedTimingTest.FlushIsDueIfTheNextCallMayBeTooLate`. The gap after a crash was never reproduced, and has
no test.
