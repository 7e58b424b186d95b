# A late copy of an Announce restored the lock

- **Found by** a model tester of 0.6.0.
- **Showed as** exchanges with an unlocked ptp4l that had over 1,024 clients.
- **Cause.** Only the sequence ID showed the order, and ptp4l numbers the messages of all clients in one sequence.
- **Fix.** No Announce restores the lock within the receipt timeout of an unlocked one, and a recent ID confirms nothing. See [evidence of lock](ptp-lock-evidence.md).
- **Test.** `UnicastClientTest.LateCopiesNeitherConfirmNorRestoreTheLock`.
