# A change of settings dropped the shift margins

- **Found by** a model tester of [the settings record](settings-record.md).
- **Showed as** answers that missed by up to 156 us beside liars in turns, after a reload that raised `max_slew_ppm` or set `relay`.
- **Cause.** A server whose exchanges no longer counted lost all of its state, including the margin for its earlier lies.
- **Fix.** It keeps its state, and only its exchanges are retracted. A margin only widens, so it is valid under any settings.
- **Cost.** If a new key ends a forged time, the servers appear to shift by its error. Their margins then last 3 minutes, without answers if they exceed the error budget.
- **Test.** `SettingsCorrectionTest.ServerThatLosesItsExchangesKeepsItsShiftMargin`.
