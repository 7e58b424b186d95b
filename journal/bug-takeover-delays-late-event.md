# A late event just before a takeover waited for the repair of the whole stream

**Status:** Fixed.

**Found by:** a model tester of the stream at its limits.

**Symptom:** A merger was killed as a late event arrived for one of its oldest slices. Readers got it after 27 s, with 12,000 slices, instead of 0.8 s.

**Cause:** The peers dropped the late change while its owner still counted as available.

**Fix:** Each merger remembers the late changes of the last one to two minutes, and queues them again at a takeover.

**Test:** `LateEventJustBeforeATakeoverWaitsForNoRepair`.
