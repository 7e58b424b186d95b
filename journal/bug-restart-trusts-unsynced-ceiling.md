# A restart trusted a ceiling whose sync had failed

- **Found by** a model tester of the unreleased slots.
- **Showed as** answers 40 s past the durable ceiling, and a step of 15 s backward across the next power loss.
- **Cause.** The new daemon read the failed save from the page cache.
- **Fix.** Until its own first save, a daemon takes a ceiling of the same boot as durable only as far as the file `distrust` or the page confirms it. The page alone was not enough: a change of counter resets it, and `test_second_page_reset_keeps_the_answers_of_both_pages` then had no answer on its stalled disk. See [the invariant](ceiling-slots.md).
- **Test.** `JumpInvariantTest.RestartDoesNotTrustACeilingWhoseSyncFailed`.
