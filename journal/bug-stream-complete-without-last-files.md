# Slices were complete without a writer's last files

**Found by:** a model tester of 0.6.0.

**Symptom:** Removed last files, or a truncated or zeroed end, left up to 360 of 450 events out of complete slices.
`list-merged` released the truncated file.

**Cause:** Any missing end counted as a kill.

**Fix:** The record says what each file must have. Without one, a final name or a block of kind 1 requires the rest.
See [the host's completeness](host-completeness.md).

**Test:** `RemovedLastFilesAreAGapUntilTheyAreRestored`, `WithoutRecords*`,
`test_truncated_file_is_a_gap_and_is_kept_until_it_is_restored`.
