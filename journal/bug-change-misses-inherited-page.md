# A change of servers missed an inherited page

- **Found by** a model tester of 0.6.0.
- **Showed as** 90 s of answers that were 5 ms wrong, when all servers were replaced after a restart without a calibration.
- **Cause.** The comparison skipped servers that had not replied, although the inherited segment rested on them.
- **Fix.** The page has its own record, which is compared whole. See [the settings record](settings-record.md).
- **Test.** `SettingsCorrectionTest.ReplacedEntriesEndAnInheritedPage` and `MovedNamesEndAnInheritedPage`.
