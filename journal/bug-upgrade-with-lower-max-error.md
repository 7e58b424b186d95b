# An upgrade that lowered or added `max_error` distrusted healthy servers

- **Found by** the model tester of the daemon. A regression of `bug-upgrade-trusts-orphans.md`.
- **Showed as** a bound of 550 us in place of 21 us, also after a reboot.
- **Cause.** The daemon compared the errors in the status of 0.4.0 with the new `max_error`.
- **Fix.** It compares them with the `max_error` in the calibration, and with the new one only if no calibration has the server.
- **Cost.** None.
- **Test.** `test_upgrade_with_a_lower_max_error_trusts_healthy_servers` in `tests/system/test_upgrade.py`.
