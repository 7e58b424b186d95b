# A relay with one Sync a second was in holdover half of the time

- **Found by** a model tester of 0.6.0.
- **Showed as** 50% of reads in `holdover`, and repeated `quorum_lost` alarms.
- **Cause.** An exchange was fresh for four poll intervals, 0.5 s, although each needs its own Sync.
- **Fix.** A source's interval is the longest of the schedule and the granted Sync and Announce intervals. See [evidence of lock](ptp-lock-evidence.md).
- **Test.** `PtpServerTest.FreshnessAllowsForTheWaitForSyncAndAnnounce`.
