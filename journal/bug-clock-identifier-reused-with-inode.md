# A new clock page got the identifier of a deleted one

**Found by:** the model tester of the clients.

**Symptom:** With the runtime directory on ext4, after a backward `accept-jump`, a deleted directory and a restart, the
merge gave misordered events `uncertain` 0.

**Cause:** The identifier was a hash of the device and the inode number, which ext4 reuses.

**Fix:** The hash includes the inode's generation and birth time, where the file system reports them.

**Cost:** Two system calls for each attachment. The merge no longer sees that files from the libraries of 0.4.0 and
0.5.0 have one clock, so it marks their overlapping events as uncertain.

**Test:** `ClockTest.PagesThatReuseAnInodeHaveDifferentIdentifiers`.
