# A paused Patroni blocked a test's set-up

- **Found by** a CI run, in which `test_standby_that_copied_the_loss_does_not_confirm_a_read` timed out before its fault.
- **Cause.** The test pauses one node's Patroni, and `block_archives` then waits for the sessions of all running checks to end. A Patroni that
  was paused with an open session never ends it. The store was not at fault.
- **Fix.** The test terminates those sessions just after the pause. Its fault, limits and assertion are unchanged.
- **Test.** With the pause repeated until it hit an open session, the old set-up had the same timeout, and the new one passed.
