# A full disk lost the checkpoint of deleted files

**Found by:** the model tester of the audit's fixes.

**Symptom:** Files expired on a full disk, and a hard-linked backup kept their space. The healthy host failed the fleet audit, and later had unknown steps.

**Cause:** The writer discarded the checkpoint after its second failed write.

**Fix:** It retries at each append. Meanwhile a sparse marker, which needs no data block, shows that the size limit deleted the files.

**Cost:** If the daemon exits before the disk has space, the deleted steps are unknown.

**Test:** `StepCheckpointTest.FailedWriteOfACheckpointIsRetried`.
