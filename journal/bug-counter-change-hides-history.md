# A change of `counter` and back made earlier TSC values unknown

**Found by:** the model tester of the clients.

**Symptom:** After restarts with `monotonic_raw` and then `auto`, `restamp` rejected all 718 earlier TSC values.

**Cause:** `Restamper::select_run` compared values of the two counters. It took the change for a deleted page that could have
answered from the last raw value to the current TSC value.

**Fix:** It looks for a deleted page only between runs of one counter.

**Cost:** A deletion that coincides with a change of counter is not detected, as was already so from the TSC to `monotonic_raw`.
`restamp` then gives the new page's answer. Only [the 0.1.0 library](bug-first-library-keeps-deleted-page.md) still reads the old one.

**Test:** `RestamperCursorTest.ChangeOfCounterAndBackKeepsEarlierAnswers`.
