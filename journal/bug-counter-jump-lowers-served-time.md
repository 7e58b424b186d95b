# A backward counter jump with servers behind gave earlier times (partly open)

- **Found by** the model tester of the daemon; the cases with a paused or dead daemon by a model developer.
- **Showed as** one thread's time going backward by 20 to 286 ms, after a counter jump of -2 s and a step of all servers by -10 s.
- **Cause.** The page resumed at the start of its last segment, or at the lowered counter value, but readers had answers up to the jump.
  A restart took a page that the jump had reset as complete, unless the counter had also fallen below the last save.
- **Fix.** The counter cannot have passed the daemon's next timer, or the idle time that `CLOCK_MONOTONIC_RAW` shows after a pause. The page
  resumes at the time of that counter value. A start on a reset page waits for the saved ceiling. Each event also compares the counter's
  advance with that clock, which finds a jump after the counter has passed its last reading again.
- **Cost.** With honest servers, the answers after a backward jump resume up to one timer interval later, or 2% of a pause. After a
  jump without a daemon, they resume up to 30 s later. One more clock read for each event. A daemon of the live bench now notices a
  `freeze`, because the kernel's clock keeps running there.
- **Open** if the daemon is dead for so long that the counter passes its last publication again, if the jump is below 1 ms plus 2% of a
  pause, or if the kernel's clock loses the same time. A new daemon would need a reading of that clock from the last publication. The page's
  header has no free field for it, and a separate record was not built. Ending every contradiction at the end of
  the segment's span would cost minutes of answers each time. Until the daemon runs again, [only the library's check](bug-counter-jump.md) applies.
- **Test.** In `tests/host/jump_model_test.cpp`: `BackwardCounterJumpWithServersBehindKeepsTheOrder`, `BackwardCounterJumpAfterAPauseKeepsTheOrder`,
  `BackwardCounterJumpWithoutADaemonKeepsTheOrder`, `BackwardCounterJumpWithinAPauseKeepsTheOrder`, and the expected failure
  `BackwardCounterJumpWithinADowntimeKeepsTheOrder`. Also `CounterMonitorTest` and `tests/system/test_counter_jump.py`.
