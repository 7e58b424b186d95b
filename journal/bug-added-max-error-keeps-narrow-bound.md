# An added `max_error` did not widen earlier exchanges

- **Found by** a model tester of 0.6.0.
- **Showed as** answers that missed by up to 350 us for 50 s after the operator gave four wrong servers a `max_error`.
- **Cause.** A missing `max_error` was ranked as infinite, so an added one counted as stronger and nothing was replayed.
- **Fix.** Any difference replays the window. See [the settings record](settings-record.md).
- **Test.** `SettingsCorrectionTest.AddedMaxErrorWidensEarlierExchanges`.
