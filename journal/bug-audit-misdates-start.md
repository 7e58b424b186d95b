# The audit dated the wait for a boot's first answer by the system clock

**Found by:** the model tester who checked a record of requests against the promises.

**Symptom:** With the system clock 30 s ahead at a boot, 11 s in which every read had an answer were `unsynchronized`.

**Cause:** The audit looked for the boot's first estimate only in the current block.

**Fix:** `EstimateLookahead` delays the blocks until that estimate, for `audit`, `restamp` and `merge` alike. A boot
without any estimate has only the system clock, so its time fills gaps and overrides no other record.

**Cost:** Delayed blocks beyond 1 MiB go to a temporary file.

**Test:** `RecordedTimingTest.WaitForTheFirstAnswerIsDatedFromThatAnswer` and
`BootWithoutAnyAnswerDoesNotHideTheAnswersOfAnother`.
