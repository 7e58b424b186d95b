# A reload of `sync_interval` ended the answers

- **Found by** a model tester of 0.6.0.
- **Showed as** 1.1 s without answers, or the loss of the whole holdover in an outage.
- **Cause.** A reload retracted a source's exchanges for any difference of its PTP settings.
- **Fix.** `sync_interval` is not in the record, and a relaxed check keeps the exchanges. See [the settings record](settings-record.md).
- **Test.** `SettingsChangeTest` for `ptp.sync_interval` and `ptp.max_clock_class`.
