# A writer kept refusing events after a burst

**Found by:** the model tester of the writer's and the merge's fixes.

**Symptom:** On a slow disk, 25% of the events were refused at a rate that was sustained before.

**Cause:** A header update for each gap doubled the time of a write, which caused the next gap.

**Fix:** One update records all gaps of a file in a drain.

**Test:** `test_one_header_update_covers_the_gaps_of_several_writes`.
