# After a change of the counter, the daemon deleted its newest history

**Found by:** the model tester who checked the fixes of the audit.

**Symptom:** `counter` was changed within one boot, and the runtime directory was new. At the size limit, each new file was
deleted at the next rotation. The audit skipped the later answers, or contradicted right ones.

**Cause:** The run ID starts at 0 in each page file, and the boot ID and run ID alone identified a run of the counter. Ticks
of two sources were compared, and the [fix for late restores](bug-late-restore-deletes-newest-history.md) took the newer files for a backup.

**Fix:** `CounterRunKey` includes the source, for the writer, the audit and `restamp`. A file counts as older only if its
time agrees, which also protects the files after a restart of one counter that is followed by a new page.

**Cost:** None.

**Test:** `LateRestoreTest.LaterFilesWithLowerCountersAndTheSameRunIdAreNoBackup` and
`LateEvidenceTest.NewPageWithAnotherCounterSourceKeepsTheAnswersOfBoth`.
