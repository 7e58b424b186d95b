# The size limit turned contradicted answers into proved ones

**Status:** Closed: an expiry keeps the blocks with evidence, and a step forward is a freeze only on evidence; see [the redesign](audit-evidence.md). The rest describes 0.5.0.

**Found by:** the model tester of the operator's tools.

**Symptom:** All servers stepped back by 200 ms, and later returned. Once the size limit had deleted the first step, the audit graded the remaining wrong answers `proved`, and `restamp` returned them.

**Cause:** Steps were paired only in memory. Alone, the step forward looked like a frozen machine.

**Fix:** Before it deletes files, the daemon stores their open steps and last segments in the [`.oldest` file](../docs/reference/history.md#checkpoint-of-050). `audit`, `restamp` and the next deletion continue from there.

**Cost:** The daemon reads each file once before it deletes it. The checkpoint takes about 450 bytes, and at most 42 KB, beyond the size limit.

**Test:** `StepCheckpointTest.DeletedStepBackIsStillUndone` deletes one block at a time. `FreezeAfterADeletionKeepsEarlierAnswers` is its control.

## A lost checkpoint

The model developer of the audit found these by reading.

| Case | Fix and cost | Test |
| --- | --- | --- |
| The checkpoint is corrupt or unreadable. | Every unpaired step contradicts all earlier answers, until an operator empties the file. That includes a frozen machine. | `StepForwardAfterACorruptCheckpointContradictsEarlierAnswers` |
| A file expires after a reader has read the checkpoint. | `audit` and the index of `restamp` start over, and fail after four attempts. | `DeletionAfterReadingTheCheckpointRepeatsTheRead` |

## The first step has no size, or no record

A step forward now counts as a frozen machine only if no step back is open, and no file is missing without a checkpoint. Otherwise it
contradicts all earlier answers.

| First step | Further change | Test |
| --- | --- | --- |
| Across a reboot, or undone in several steps | | `StepBackAcrossARebootIsUndone`, `StepBackThatIsUndoneInTwoStepsIsContradicted` |
| In files that an operator or an earlier release removed | A missing file number stands for unknown steps, unless the blocks on both sides adjoin. | `StepBackInArchivedFilesIsStillUndone`, `StepBackThatWasDeletedWithoutACheckpointIsStillUndone` |
| In unreadable files | The same, also when they expire | `StepBackInUnreadableFilesIsStillUndone` |
| Across a reboot or a change of counter at the end of the deleted files | Version 2 of the checkpoint has the last answer and clock sample. | `StepBackAcrossADeletedCounterChangeIsStillUndone` |
| Paired with a deleted step forward of the machine that made the disk image | Version 2 has the machine ID. A boot with another one closes the steps forward. | `DeletedStepForwardOfAnotherMachineIsNotUndone` |

**Cost:** On a host with an open step back or with removed files, each freeze contradicts all earlier answers, although they may be right.

## Open

A step back that leaves no trace: one during a reboot that is [shorter than the downtime](bug-audit-misses-step-during-reboot.md), or one before
file 1. Its correction gives the same records as a freeze after an ordinary reboot. Setting `is_freeze` to false in `push_step()` would close it, but then every
freeze of any host would contradict its whole history. The expected failure is `StepBackByLessThanTheDowntimeIsUndone`.
