# A lowered `tolerated_liars` restored an old lie

- **Found by** a model tester of 0.6.0.
- **Showed as** answers that missed by up to 215 us for 30 s after the count went from 1 to 2 and back.
- **Cause.** A logged round kept its first count, so the replay forgot the higher one in between.
- **Fix.** Each replay raises the counts of the logged rounds. See [the settings record](settings-record.md).
- **Test.** `SettingsCorrectionTest.LoweredLiarCountKeepsTheCorrection`.
