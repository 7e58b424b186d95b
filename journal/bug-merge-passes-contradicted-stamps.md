# `merge` passed some stamps that their history contradicts (fixed)

- **Found by** a model tester of [the exit code](merge-exit-code.md), by reading, for `--as-served`. A model then found the rest.
- **Showed as** exit code 0 with `--as-served --state-dir`, for converted system times, and for answers whose records had expired.
- **Cause.** Only the refinement looked for contradictions, and only for the stamps that it matched with an answer.
- **Fix.** Every stamp of the history's host counts. `--as-served` checks a history that `--state-dir` names.
- **Test.** `test_stamps_that_the_history_contradicts_are_an_error`.
