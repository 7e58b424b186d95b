# History was dropped while the state directory could not be locked

- **Found by** the model tester of the fixes for order, as a lead; reproduced by a model developer.
- **Showed as** `unknown` in a restamp of the period in which the state directory had wrong permissions or was another daemon's.
- **Cause.** Only a failed write put its blocks into the retry buffer, and a refused one never started.
- **Fix.** A refused write puts them there too, within the same limits. It costs nothing.
- **Test.** `test_history_waits_for_a_state_directory_that_cannot_be_locked` in `tests/system/test_directory_faults.py`.
