# A stalled writer lowered the rotation number

**Found by:** the model tester of the clients.

**Symptom:** After a disk stall of over 1 s during a restart, a writer used the name of an archived file. The archiver
replaced that file, and 50 of 300 confirmed events were lost.

**Cause:** After 1 s a writer went on without the lock, and the stalled one then overwrote its higher number. A writer
that stalled between reading the number and creating its file also reused a name.

**Fix:** Only the holder of the lock sets the attribute. Any other writer uses `.NAME.next`, where it locks a line of
its own, and the number is the maximum of all. After creating a file, a writer reads the number again, and takes
another name if it has risen.

**Cost:** Three system calls for each file. Such a stall leaves `.NAME.next` in the directory, and can leave a number
unused, which the merge reports as a missing file.

**Rejected:** Waiting for the lock without a timeout. A stopped process would stop its successor.

**Test:** `test_stalled_writer_does_not_reuse_an_archived_number` in `test_stamp_writer_faults.py`.
