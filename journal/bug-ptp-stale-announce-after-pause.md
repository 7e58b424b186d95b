# After a pause, old Announce messages counted as current

- **Found by** a model tester of 0.6.0.
- **Showed as** answers that missed by up to 370 us for 0.9 s, from servers that had lost their lock while the daemon was paused.
- **Cause.** An Announce was dated by its processing, and an exchange voted before the next one.
- **Fix.** An exchange waits for a later Announce, and each Announce has the kernel's timestamp. See [evidence of lock](ptp-lock-evidence.md).
- **Test.** `UnicastClientTest.AnnounceThatWaitedInItsSocketIsNoEvidenceOfLock`.
