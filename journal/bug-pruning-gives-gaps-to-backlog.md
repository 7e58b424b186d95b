# Deleting merged files gave gaps to the slices between them

**Found by:** a model tester.

**Symptom:** `list-merged --delete` ran while the mergers caught up with a sparse host. 988 of 7,776 slices became `gap`, although the stream had every event.

**Cause:** Each pruned page adds a gap. Beyond 32, the two oldest were united with all the time between them, also of idle times and of kept pages.

**Fix:** Once the index has 16 gaps, a page whose gap would be a further one stays for a day after its files. A union also prefers two gaps without a page between them.

| Option | Result |
| --- | --- |
| More gaps | Any limit is reached by a sparse host, and each gap is in every listing. |
| A delay for every page | A busy host's gaps touch, so it would keep 2,880 pages for nothing. |
| A delay of 30 days | A host with an event every 5 minutes would have 26 KB of page runs in each listing. |

**What remains:** A slice that is still sealed a day after later files were deleted gets the false gap.

**Test:** `IdleTimesGetNoGapForADayAndKeptFilesGetNone`.
