# The size limit turned contradicted answers into proved ones

**Found by:** the model tester of the operator's tools.

**Symptom:** All servers stepped back by 200 ms, and later returned. Once the size limit had deleted the first step, the audit graded the remaining wrong answers `proved`, and `restamp` returned them.

**Cause:** Steps were paired only in memory. Alone, the step forward looked like a frozen machine.

**Fix:** Before it deletes files, the daemon stores their open steps and last segments in the [`.oldest` file](../docs/reference/history.md#checkpoint). `audit`, `restamp` and the next deletion continue from there.

**Cost:** The daemon reads each file once before it deletes it. The checkpoint takes about 350 bytes, and at most 25 KB, beyond the size limit.

**Test:** `StepCheckpointTest.DeletedStepBackIsStillUndone` deletes one block at a time. `FreezeAfterADeletionKeepsEarlierAnswers` is its control.

## A lost checkpoint

The model developer of the audit found these by reading.

| Case | Fix and cost | Test |
| --- | --- | --- |
| The checkpoint is corrupt or unreadable. | Every unpaired step contradicts all earlier answers, until an operator empties the file. That includes a frozen machine. | `StepForwardAfterACorruptCheckpointContradictsEarlierAnswers` |
| A file expires after a reader has read the checkpoint. | `audit` and the index of `restamp` start over, and fail after four attempts. | `DeletionAfterReadingTheCheckpointRepeatsTheRead` |

## Open

The audit passes the wrong answers between the steps in these cases:

| First step | Expected failure |
| --- | --- |
| In files that an operator removed | `StepBackInArchivedFilesIsStillUndone` |
| In files that an earlier release deleted, or whose checkpoint could not be written | `StepBackThatWasDeletedWithoutACheckpointIsStillUndone` |
| Across a reboot, even if no file is deleted. Its size is unknown, so no later step undoes it. | `StepBackAcrossARebootIsUndone` |
| Across a change of counter at the boundary of the deleted files. The checkpoint has no clock sample. | `StepBackAcrossADeletedCounterChangeIsStillUndone` |

The first two leave the same files as a frozen machine. Treating them as a corrupt checkpoint would contradict the whole history after each
freeze of a host that archives its files. No fix was tried for the last two.
