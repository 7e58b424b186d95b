# A file that left and returned gave a gap

**Found by:** `IndexFaultModelTest`, in one of 10,000 new seeds, and three of 1,000 with a replaced directory.

**Symptom:** All files of an ended writer were indexed and moved away, and a later one returned first. A slice got a permanent gap, although nothing was lost.

**Cause:** The publisher had forgotten the writer, so the earlier files counted as missing, in a time that the watermark had not passed.

**Fix:** It forgets a writer only once the watermark is a second past its events.

**Still open** behind the watermark. A forgotten writer's absent files are a gap there too, so a slice that has another loss keeps a gap after that is repaired. The seeds 10079 and 10677 of `DirectoryModelTest` fail so.

**Tests:** `FilesThatLeaveAndReturnAheadOfTheWatermarkAreNoGap`. `FileThatReturnsAloneIsAGapBehindTheWatermark` expects the open case.
