# A writer gave the final name to another writer's open file

**Found by:** a model tester of 0.6.0.

**Symptom:** After a `current` link was switched, the old writer's close renamed the new writer's file. An archiver
removed it, and 8,000 of 10,000 closed events were lost.

**Cause:** The rename used the path, and never compared the inode.

**Fix:** Names are relative to the directory's descriptor, and a rename checks the inode. An unlinked file fails the
writer.
See [the writer's invariant](writer-files.md).

**Test:** `StaysInItsDirectoryWhenThePathNamesAnother`, `DoesNotPublishAnotherFileThatHasItsName`,
`ConfirmsNoEventOfAnUnlinkedOrTruncatedFile`.
