# A rollback duplicated the events from before an estimate

**Found by:** a model tester.

**Symptom:** The snapshot preceded the boot's first estimate. After the rollback and a new index, 100 merged events appeared again, without a time, in the slice of the publisher's start.

**Cause:** The rollback had undone `.placement.ID` and every estimate of that boot, so the publisher chose a second time.

**Fix:** A new index omits undated events of an earlier boot, with a warning. Either they are merged, or their true time has the gap before the index. `list-merged` keeps their file, and a new index with `--since` lists them.
A time from the file alone cannot equal the first placement, which came from a later estimate.

**What remains:** Such a file is placed again if it is restored without its `.placement` file into a running index, or if `--since` follows the rollback.

**Test:** `NewIndexListsTheUndatedEventsOnlyIfItCoversThePast`.
