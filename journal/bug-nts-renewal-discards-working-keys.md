# An NTS renewal discarded working keys

- **Found by** a model tester of 0.6.0.
- **Showed as** silent servers from each host's renewal until the next certificate's period began, if the servers got that certificate early.
- **Cause.** A renewal checked only the end of the new certificate's period.
- **Fix.** While a session has valid replies, it is not replaced by one whose period begins after the latest reply. The next renewal is scheduled as usual, at 50 to 90% of the remaining time.
- **Cost.** If the periods do not overlap, every host renews at the old one's end, and loses about two polls.
- **Test.** `NtsClientTest.KeepsWorkingKeysUntilTheNextCertificateIsValid`.
