# A reindexing gave a gap in the live slice

**Found by:** a model tester of 0.6.0.

**Symptom:** A lost checkpoint, or one restored file, made readers exit although no event was lost. A tester of the fix
found a variant with an earlier boot's unclosed file.

**Cause:** Files that were deleted after their merge counted as lost at the current watermark.

**Fix:** They are a gap without a loss, at their own times.
See [the host's completeness](host-completeness.md).

**Test:** `ReindexingOfMergedFilesIsNoLossAndNoGapInLaterTimes`, `NewIndexHasNoGapAfterTheDeletedFileOfAnEarlierBoot`.
