# A contradiction before a boot's first scrape raised no alert

**Found by:** the model tester of the clients.

**Symptom:** The host exported a count of 1, but `CurlewFaultModelViolated` did not fire.

**Cause:** `increase()` of a series that starts at 1 is 0.

**Fix:** The alert also fires for a positive count in a daemon's first 15 minutes, unless the host had that count 15
minutes earlier and has not rebooted since. The metric `curlew_host_uptime_seconds` shows the reboot; without it, an
equal count in two boots looked like a restart of the daemon.

**Cost:** A restart after more than an hour without samples repeats the alert of an old contradiction. So does one
in a boot's first 75 minutes.

**Test:** `test_alert_rules` and `test_alerts_on_a_contradiction_between_scrapes` in `test_alerts.py`.
