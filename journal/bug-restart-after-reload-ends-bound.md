# A restart just after a harmless reload discarded the bound

- **Found by** the model tester of the core.
- **Showed as** no answers for the rest of a detour, after a restart within 0.3 s of a reload, or after a kill with two changes of settings between two saves.
- **Cause.** The file `settings` is empty from a reload until the next publication. The next daemon then discarded the saved bound with the page's answers,
  although a calibration has its own settings. Also, only a change that withdrew a vote caused a save.
- **Fix.** If the calibration is newer than the page, only the page's segment is replaced, and the saved bound is checked against the saved settings.
  Each change of settings is saved at once, and `settings` records the counter value of the change, so that this save counts.
- **Cost.** One more save for each change of settings. A kill before that save completes can still end the bound.
- **Tests.** `tests/host/page_settings_test.cpp`.
