# A restart trusted a ceiling whose sync had failed

- **Found by** a model tester of the unreleased slots.
- **Showed as** answers 40 s past the durable ceiling, and a step of 15 s backward across the next power loss.
- **Cause.** The new daemon read the failed save from the page cache.
- **Fix.** Until its own first save, a daemon takes a ceiling of the same boot as durable only up to the end of a segment on the page. See [the invariant](ceiling-slots.md).
- **Test.** `JumpInvariantTest.RestartDoesNotTrustACeilingWhoseSyncFailed`.
