# A PTP grant that was shorter than the poll interval gave no exchange

- **Found by** a model developer, and recorded as a limit of 0.6.0.
- **Showed as** a silent source, with a server that grants 10 s and `poll_interval = "16s"`.
- **Cause.** Only polls renewed grants.
- **Fix.** Each Announce message also sends the renewals that are due.
- **Test.** `PtpServerTest.GrantThatIsShorterThanThePollIntervalGivesExchanges`, which asserted the limit before.
