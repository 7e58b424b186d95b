# A contradiction before a boot's first scrape raised no alert

**Found by:** the model tester of the clients.

**Symptom:** The host exported a count of 1, but `CurlewFaultModelViolated` did not fire.

**Cause:** `increase()` of a series that starts at 1 is 0.

**Fix:** The alert also fires for a positive count in a daemon's first 15 minutes, unless the host had that count 15
minutes earlier.

**Cost:** A restart after more than an hour without samples repeats the alert of an old contradiction. The rule still
misses a boot whose first scraped count equals the last one of the previous boot, because that looks like a restart of
the daemon.

**Test:** `test_alert_rules` in `test_alerts.py`.
