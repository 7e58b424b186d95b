# A restart with a lower `max_clock_class` kept the exchanges of a holdover

- **Found by** a model tester of 0.6.0.
- **Showed as** wrong answers for 35 to 40 s. A reload ended them at once.
- **Cause.** The calibration lacked PTP's settings, and the restart had its own rule for them.
- **Fix.** They are checks in the record, and a restart takes the reload's path. See [the settings record](settings-record.md).
- **Test.** `SettingsChangeTest` for `ptp.max_clock_class`.
