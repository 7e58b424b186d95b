# A restart at long poll intervals expires the served generation

**Fixed** in 0.6.0 by [the replay](bound-replay.md): the window moves only once a quorum has replied.

**Found by:** `ToleratedLiarTest`, at 16 s polls.

**Symptom:** A restart widened the rate bound from 10 ppm to as much as 130 ppm, so the bound passed 1 ms between polls.

**Cause:** Poll intervals are not saved. Until the first replies, the lifetime of a generation was the saved age of the
served one, which had therefore always just expired. Its successor had seen few exchanges.

**Fix:** A restored generation that had outlived the basic lifetime stays until replies show long poll intervals, for at
most 3 minutes after the save and 12 minutes in all.

**Still open:** If the served generation passes the basic lifetime between the last save and the start, the saved state
does not show the extension. Saving the lifetime would fix that, with a new format version; that was not tried.

**Test:** `LongPollRestartTest.KeepsTheServedGeneration`. The expected failure is `KeepsAGenerationSavedWithinItsBasicLifetime`.
