# A split group gave an old lie several votes

- **Found by** a model tester of 0.6.0.
- **Showed as** answers that missed by up to 220 us for 30 s after the group of three outvoted servers was removed.
- **Cause.** The replay applied the new votes to the old exchanges.
- **Fix.** Only one of the new votes keeps its exchanges. See [the settings record](settings-record.md).
- **Test.** `SettingsCorrectionTest.SplitGroupKeepsOneVoteForItsEarlierLie`.
