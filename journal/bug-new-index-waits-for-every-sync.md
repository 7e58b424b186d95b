# A new index appeared only after two syncs for each file

**Found by:** the [independent check](independent-check.md) of 0.6.0, once, at a load of over 300. It was blamed on the disk and rerun.

**Symptom:** A publisher on a restored disk had no new index after 60 s. Until then the host served the restored listing.

**Cause,** by counting, because the run's files are gone: the first update synced up to 256 files, and their directory once for each, before it saved a listing. The check's writers rotate up to three times a second, so syncs of 120 ms explain it.

**Fix:** A new index is published before any file is read, and an update syncs the directory once. With 100 files, the first listing follows 5 syncs instead of over 200, and the whole index about 110.

**Tests:** `NewIndexIsPublishedBeforeItsFilesAreSynced` and `test_publisher_that_restarts_on_a_stalled_disk_only_waits`.
