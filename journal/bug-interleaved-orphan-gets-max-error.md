# An interleaved reply gave `max_error` to an exchange from orphan mode

**Found by:** the model tester of the core.

**Symptom:** Servers left orphan mode together. 4 of 32 hosts gave answers up to 137 us outside their bound, and 26 had a false contradiction.

**Cause:** A measurement had the timestamps of the last orphan exchange, but the stratum and reference ID of the next reply.

**Fix:** A measurement has the reference ID of its own exchange. A reply with another stratum completes no exchange, because the larger of the two root distances would
hide the zero that identifies the child of an orphan.

**Cost:** One measurement at each change of stratum.

**Test:** `InterleavedModeTest.ReferenceIdIsThatOfTheCompletedExchange` and `InterleavedModeTest.ReplyDoesNotCompleteAnExchangeOfAnotherStratum`.
