# One PTP server turned off refinement for good

- **Found by** a model tester of 0.6.0.
- **Showed as** no narrowed interval in `restamp`, while one server alternated its announced accuracy.
- **Cause.** Each rise of that accuracy retracted exchanges, and the history recorded a withdrawal.
- **Fix.** An exchange gets the larger error of the Announce messages around it, so nothing is retracted. See [evidence of lock](ptp-lock-evidence.md).
- **Test.** `UnicastClientTest.ExchangeHasTheLargerErrorOfTheAnnouncesAroundIt`.
