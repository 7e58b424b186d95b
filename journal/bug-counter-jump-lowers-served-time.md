# A backward counter jump with servers behind gave earlier times (partly open)

- **Found by** the model tester of the daemon; the cases with a paused or dead daemon by a model developer.
- **Showed as** one thread's time going backward by 20 to 286 ms, after a counter jump of -2 s and a step of all servers by -10 s.
- **Cause.** The page resumed at the start of its last segment, or at the lowered counter value, but readers had answers up to the jump.
  A restart took a page that the jump had reset as complete, unless the counter had also fallen below the last save.
- **Fix.** The counter cannot have passed the daemon's next timer, or the idle time that the steady clock shows after a pause. The page
  resumes at the time of that counter value. A start on a reset page waits for the saved ceiling.
- **Cost.** With honest servers, the answers after a backward jump resume up to one timer interval later, or an eighth of a pause. After a
  jump without a daemon, they resume up to 30 s later.
- **Open** if the daemon is paused or dead for so long that the counter passes its last reading again. It then has no local evidence of
  the jump. Ending every contradiction at the end of the segment's span would cost minutes of answers each time. Comparing each idle
  time with the steady clock would find large jumps; that is not built.
- **Test.** In `tests/host/jump_model_test.cpp`: `BackwardCounterJumpWithServersBehindKeepsTheOrder`, `BackwardCounterJumpAfterAPauseKeepsTheOrder`,
  `BackwardCounterJumpWithoutADaemonKeepsTheOrder`, and the expected failure `BackwardCounterJumpWithinAPauseKeepsTheOrder`.
