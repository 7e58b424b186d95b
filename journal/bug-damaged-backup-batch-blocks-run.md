# A damaged batch in a backup blocked the rest of its run

- **Found by** the model tester of the operator's tools.
- **Showed as** a backup that stayed at 1 of 18 batches after one bit had flipped in it.
- **Cause.** A commit took any different row under its key for another run's, without verifying that row's checksum.
- **Fix.** A row that fails its checksum is logged and replaced. The header identifies the run, so it is replaced only if
  its payload or its checksum still matches. Otherwise the error names the damage.
- **Cost.** One read and one more commit for each damaged row.
- **Test.** `test_backup_replaces_its_damaged_batches` in `tests/system/test_outboxes.py`.
