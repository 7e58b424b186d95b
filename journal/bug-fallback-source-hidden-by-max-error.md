# `max_error` hid a server's change to a worse source

**Found by:** the model tester of the bound.

**Symptom:** chronyd servers fell back to a distant source and advertised 500 us. After four updates, a proved bound of
37 us was 167 us outside.

**Cause:** The growth up to the lowest of the last four peaks was free, whether or not the updates took it back.

**Fix:** The free growth is also limited to the smallest fall at those updates, plus one step of the resolution.

**Cost:** A server whose root distance stays higher after its updates has a wider interval.

**Test:** `ServerErrorLimitTest.GrowthThatUpdatesDoNotRemoveIsNeverFree`.
