# A start without the page forgot an unsaved forward jump

- **Found by** a model tester of the unreleased default `durable_ceiling`.
- **Showed as** a step of 1.4 s backward within one boot. The disk was slow or read-only, all servers stepped ahead and back, and the page was lost in between.
- **Cause.** Such a start continues the saved answer on the counter, but a jump below the ceiling was served before a save had it.
- **Fix.** With `durable_ceiling`, a time that this continuation does not cover waits for a save. See [the invariant](ceiling-slots.md). A wait for the ceiling at each such start would cost 30 s.
  A second model tester found that a restart can also read the answer of a failed save, when no durable one has any. That answer now counts too.
- **Tests.** `JumpInvariantTest.LostPageIsOrderedAfterAJumpThatNoSaveHas` and `JumpGuardTest.JumpWaitsForASaveIfOnlyAFailedOneHasAnAnchor`.
