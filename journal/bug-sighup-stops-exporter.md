# SIGHUP left `curlew-metrics` stopped

- **Found by** the model tester of the operator's tools.
- **Cause.** SIGHUP ends the exporter, and `Restart=on-failure` takes that signal for a clean exit.
- **Fix.** The unit has `Restart=always`, like `curlewd`. `curlew-server` handles SIGHUP itself.
- **Cost.** A plain `kill` no longer stops the unit; `systemctl stop` does.
- **Test.** `test_exporter_unit_restarts_after_any_signal` checks the unit's text. CI runs no systemd.
