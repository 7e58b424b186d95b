# A stop just after a reload kept the old answers

- **Found by** a model tester of 0.6.0.
- **Showed as** the removed servers' time for a whole holdover, after SIGTERM or SIGKILL 0.3 s after the reload.
- **Cause.** The deadline was in a timer.
- **Fix.** The segment is shortened to the deadline before anything else happens. See [the settings record](settings-record.md).
- **Test.** `SettingsChangeTest` with `kKillAfterReload`, for every key.
