# An added key kept a forged time

- **Found by** a model tester of 0.6.0.
- **Showed as** 100 s of answers that were 5 ms wrong after `key` or `nts` was turned on.
- **Cause.** Neither the calibration nor the record of the page had authentication.
- **Fix.** Authentication is a check in the record, and exchanges that did not pass it are dropped. See [the settings record](settings-record.md).
- **Test.** `SettingsCorrectionTest.AddedKeyEndsAForgedTime`.
