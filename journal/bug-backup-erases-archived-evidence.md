# The manual's backup command destroyed archived records after a rollback (fixed)

- **Found by** a model tester of the audit.
- **Showed as** exit code 0 for answers that were 200 ms wrong. Before the backup, the archive had the step, and the audit failed.
- **Cause.** After a rollback of the state disk, `rsync -a` replaced the archive's copy of a file with the snapshot's shorter one.
- **Fix.** The command has `--append-verify`, which skips a file that is not longer. A new daemon starts a new file, so that one never grows again.
- **Limit.** Only the manual changed, so an existing job still does it. A daemon that is restored from a snapshot of its memory continues its file. The manual requires a new archive directory then.
- **Test.** None in CI, which has no `rsync`. The tester's case passes with the new command.
