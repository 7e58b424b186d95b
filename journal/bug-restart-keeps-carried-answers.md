# A restart with another `quiet_margin` kept the old answers

- **Found by** a model tester of 0.6.0.
- **Showed as** `route_compensated` answers on the withdrawn assumption for up to 63 s. They were not wrong in those runs.
- **Cause.** A start checked only that `route_floors` was off.
- **Fix.** Both keys are in the record. See [the settings record](settings-record.md).
- **Test.** `SettingsChangeTest` for `route_floors` and `quiet_margin`.
