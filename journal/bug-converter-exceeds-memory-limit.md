# A converter kept 15.5 MB instead of 8

**Found by:** the model tester of the clients.

**Symptom:** Two conversions after each pause of 51 us doubled the memory.

**Cause:** The samples on both sides of each gap over 50 us were kept.

**Fix:** The sample before a gap stays only if the two intervals together span 100 us, which limits the mean rate to
one sample in 50 us.

**Cost:** A timestamp in a gap of under 100 us may be up to 50 us further from a sample.

**Test:** `SystemClockMapTest.TenSecondsOfBurstsStayWithinTheMemoryLimit`.
