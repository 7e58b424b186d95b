# A leap second outlasted the servers that announced it

- **Found by** a model tester of [the settings record](settings-record.md).
- **Showed as** proved answers that were 1 s wrong, after the operator had removed three false announcers or raised `tolerated_liars`.
- **Cause.** A correction replayed the exchanges, but kept the leap vote's decision. Only a quorum of denials cancelled it, and [PTP on UTC denies nothing](leap-vote.md).
- **Fix.** Each correction discards the votes and the decision, also across a reboot. In the month's first 3 minutes, it does so unless a quorum is fresh.
- **Cost.** A change of settings during an outage near a month's end loses the holdover at midnight. One in the 4 s around midnight costs about 3 s of answers.
- **Open.** A restart with other settings in those 3 minutes acquires the time again: for 25 ms, or until an outage or a detour ends. The calibration does not record which servers
  have agreed with the time since midnight. Counting each server that has replied is unsound, because an honest one may have disagreed.
- **Test.** `RevokedDecisionTest`, and the expected failure `CorrectionKeepsADecisionThatRepliesHaveConfirmed`.
