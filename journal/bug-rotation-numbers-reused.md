# A rotating writer reused the numbers of archived files

**Found by:** the model testers of data and of the clients, and by reading (L-3).

**Symptom:** After the finished files were archived, a writer used their names again, and the next archiving replaced
them: 550 of 2,560 events were lost with 128 writers in one ext4 directory. The same happened without extended
attributes, in a sticky or unreadable directory, and when the old and the new process of a restart overlapped.

**Cause:** The next number was only in an extended attribute, whose errors were ignored. A writer read it only once,
and could lower it.

**Fix:** If the attribute cannot be set and read back, the number goes to the file `.NAME.next`, and if that fails
too, so does the writer. Each rotation takes the highest of its own and the recorded numbers, under a lock on the
directory. It waits at most 1 s for the lock, so that a stopped process cannot stall other writers. The kind of
lock later [changed](bug-directory-lock-stalls-writer.md).

**Cost:** A few system calls for each file, in the background thread.

**Rejected:** Always writing the file. Programs that pass every entry of the directory to the merge would stop
working.

**Test:** `StampWriterTest.KeepsTheNumberInAFileIfTheAttributeCannotBeSet`, `FailsIfTheNumberCannotBeRecorded` and
`OverlappingWritersDoNotReuseAnArchivedNumber`.
