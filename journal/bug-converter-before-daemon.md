# A converter that preceded the daemon lost its first two calls

**Found by:** the model tester of the clients.

**Symptom:** Two batches of fresh timestamps were `unknown`, 5 s after the host had synchronized.

**Cause:** The first call read the counter's frequency before the clock attached the page, and the second had only one
sample.

**Fix:** Each call attaches first. Without a page, the converter samples every counter that the daemon may choose, and
later starts from the matching sample.

**Cost:** One more read of the counter in each call, and three more samples while there is no page.

**Test:** `SystemTimeConverterTest.FirstCallConvertsIfTheDaemonStartedAfterTheConverter`.
