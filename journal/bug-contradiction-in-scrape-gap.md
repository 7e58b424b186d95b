# A contradiction during 15 minutes without scrapes raised no alert

- **Found by** the model tester of the operator's tools, with Prometheus.
- **Showed as** a count that went from 0 to 1 without `CurlewFaultModelViolated`.
- **Cause.** `increase()` had no sample from before the gap, and [the other condition](bug-contradiction-before-first-scrape.md) needed a recent start of the daemon.
- **Fix.** That condition also applies if the target existed 15 minutes ago and the count did not.
- **Cost.** A gap of over an hour repeats the alert of an old contradiction.
- **Test.** `test_alerts_on_a_contradiction_between_scrapes`.
