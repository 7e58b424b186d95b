# A stalled state directory kept the time of replaced servers

- **Found by** a model tester of 0.6.0.
- **Showed as** 15 s of wrong answers after a restart with other servers.
- **Cause.** The page got its deadline only after the wait for the calibration.
- **Fix.** It gets it as soon as the page is opened, if its record has other settings. A page without a readable record, as after an upgrade, still waits for the calibration, so that a slow disk costs an upgrade no answers. See [the settings record](settings-record.md).
- **Cost.** Only the calibration shows that a change is harmless. A start with any other settings therefore has no answers from 1.5 s until a slow load ends, and a start that fails after that point ends the holdover.
  Servers that are only appended, with the same number of tolerated liars, are exempt: the record alone shows that the page's proof holds (`test_stalled_load_keeps_the_answers_after_a_harmless_change`).
  After a removal, the page and the record are the same whether or not the removed server decided the bound. A start without the calibration would avoid that outage, but its first answer would lack the saved rate.
- **Test.** `test_stalled_load_does_not_prolong_the_answers_of_other_settings`.
