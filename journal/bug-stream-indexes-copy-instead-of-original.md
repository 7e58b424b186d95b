# The index named a copy instead of the original

**Found by:** a model tester of 0.6.0.

**Symptom:** Deleting the copy gave a permanent gap.

**Cause:** The first name won, and the index never changed it.

**Fix:** The older file wins, and a new name reaches the listing and the pages as a late change.
See [the host's completeness](host-completeness.md).

**Test:** `EventsStayListedAfterTheDeletionOfACopy`, `RenamedFileIsALateChangeInTheListingAndInEachPage`.
