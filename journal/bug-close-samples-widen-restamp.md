# Two close clock samples widened restamped bounds by up to 600 us

**Found by:** the model tester of the clients.

**Symptom:** With `max_slew_ppm = 10`, a save, reload or restart added 50 to 600 us for about 9 s, instead of 5 to 10
us. No interval was wrong.

**Cause:** The rate of a neighboring interval of a few milliseconds is mostly the noise of its brackets, and was taken
for a change of frequency.

**Fix:** Only the part of a difference that the neighbor's brackets cannot explain counts.

**Cost:** None with a true declaration.

**Test:** `SystemClockMapTest.CloseSamplesDoNotWidenTheNeighboringIntervals`.
