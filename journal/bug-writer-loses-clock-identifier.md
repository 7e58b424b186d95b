# One change of the clock page made all later files of a writer uncertain

**Found by:** the model tester of the clients.

**Symptom:** After the daemon restored its deleted page, 8,000 of 8,000 events in later rotated files were uncertain.
No order was wrong.

**Cause:** The clock identifier stayed 0 for the writer's lifetime.

**Fix:** The writer tracks the event at which the current identifier began. Each file that starts at or after it has
that identifier.

**Cost:** None.

**Test:** `SharedClockTest.LaterRotatedFileRegainsItsClockIdentifier`.
