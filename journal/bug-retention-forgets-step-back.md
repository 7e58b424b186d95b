# The size limit turned contradicted answers into proved ones

**Found by:** the model tester of the operator's tools.

**Symptom:** All servers stepped back by 200 ms, and later returned. Once the size limit had deleted the first step, the audit graded the remaining wrong answers `proved`, and `restamp` returned them.

**Cause:** Steps were paired only in memory. Alone, the step forward looked like a frozen machine.

**Fix:** Before it deletes files, the daemon stores their open steps and last segments in the [`.oldest` file](../docs/reference/history.md#checkpoint). `audit`, `restamp` and the next deletion continue from there.

**Cost:** The daemon reads each file once before it deletes it. The checkpoint takes about 350 bytes, and at most 25 KB, beyond the size limit.

**Not covered:** A step in files that an earlier release or an operator removed. A corrupt checkpoint, which is listed as a defect, or one that a disk fault kept from being written. A step across a reboot or a change of counter that is exactly at the boundary of the deleted files.

**Test:** `StepCheckpointTest.DeletedStepBackIsStillUndone` deletes one block at a time. `FreezeAfterADeletionKeepsEarlierAnswers` is its control.
