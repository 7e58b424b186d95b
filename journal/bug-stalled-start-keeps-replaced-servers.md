# A stalled state directory kept the time of replaced servers

- **Found by** a model tester of 0.6.0.
- **Showed as** 15 s of wrong answers after a restart with other servers.
- **Cause.** The page got its deadline only after the wait for the calibration.
- **Fix.** It gets it as soon as the page is opened, if its record has other settings. A page without a readable record, as after an upgrade, still waits for the calibration, so that a slow disk costs an upgrade no answers. See [the settings record](settings-record.md).
- **Cost.** Only the calibration shows that a change is harmless. A start with any other settings therefore has no answers from 1.5 s until a slow load ends, and a start that fails after that point ends the holdover.
  This is open: `test_stalled_load_keeps_the_answers_after_a_harmless_change` is an expected failure.
- **Test.** `test_stalled_load_does_not_prolong_the_answers_of_other_settings`.
