# A leap second outlasted the servers that announced it

- **Found by** a model tester of [the settings record](settings-record.md).
- **Showed as** proved answers that were 1 s wrong, after the operator had removed three false announcers or raised `tolerated_liars`.
- **Cause.** A correction replayed the exchanges, but kept the leap vote's decision. Only a quorum of denials cancelled it, and [PTP on UTC denies nothing](leap-vote.md).
- **Fix.** Each correction discards the votes and the decision, also across a reboot. In the month's first 3 minutes, it does so unless a quorum is fresh.
- **Cost.** A change of settings during an outage near a month's end loses the holdover at midnight. One in the 4 s around midnight costs about 3 s of answers. A restart with other settings
  before the first save after midnight (up to 12 s) acquires the time again.
- **Revision.** A restored bound is never fresh, so the tester found that each restart with other settings in those 3 minutes acquired the time again. The calibration now records which servers
  agreed with the bound. A quorum of them, under the new settings and since midnight, keeps the decision. Counting each server that has replied is unsound, because an honest one may have disagreed.
- **Test.** `RevokedDecisionTest`, `CorrectionKeepsADecisionThatRepliesHaveConfirmed`, `CorrectionRevokesADecisionThatOnlyItsAnnouncersHaveConfirmed`.
