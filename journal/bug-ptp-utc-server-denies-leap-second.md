# A PTP server on UTC denied a leap second

- **Found by** a model tester of 0.6.0.
- **Showed as** proved answers that were 1 s wrong for over 4 s, with three such servers and two NTP servers that announced it.
- **Cause.** A missing flag was a denial, although IEEE 1588 forbids the flag on that time scale.
- **Fix.** Such a reply is "unknown". See [the leap vote](leap-vote.md).
- **Test.** `PtpUtcLeapTest`, and `LateAnnouncementTest.ChronyFeedsDenyNothing` for the same mistake elsewhere.
