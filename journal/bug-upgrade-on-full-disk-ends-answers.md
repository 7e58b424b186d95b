# An upgrade on a full disk ended the answers

- **Found by** a model tester of [the durable ceiling](durable-ceiling.md), before its release.
- **Showed as** no answers from the upgrade on, on a host where 0.6.0 had answered.
- **Cause.** The file `ceiling` needs two blocks, which 0.6.0 has not reserved.
- **Fix.** If the file has no slots and the disk no space, the backup `calibration.old` is renamed to it. The current calibration must be intact.
- **Cost.** There is no backup until the disk has space again. A backup of under 4 KB, which only a host's first seconds write, is too small for two slots.
- **Test.** `FullDiskWithoutACeilingFileGivesItTheBlocksOfTheBackup`.
