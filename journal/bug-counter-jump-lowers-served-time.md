# A backward counter jump with servers behind gave earlier times

**Status:** fixed for a dead daemon; see [the guards](clock-guards.md) for what no host can observe.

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
- **Second fix**, for a dead daemon. A new daemon saw no jump once the counter had passed its last publication again. After a larger jump it
  waited only for the ceiling, which holdover can have passed. Every 2 s, the daemon now writes a paired reading of the counter and
  `CLOCK_MONOTONIC_RAW` to the runtime file `counter`. A start checks it before it opens the page, and again after the calibration's load.
  That costs one write of 36 bytes, and no format changes. A restart within 2 s of such a start repeats the wait.
- **Open** if the jump is below 1 ms plus 2% of a pause or downtime, which an emulated oscillator's frequency error must not trigger. Also open
  if the kernel's clock loses the same time, or if the file is missing, as after a daemon of 0.4.0. The inputs are then those of a shorter
  downtime without a jump. Ending every contradiction at the end of the segment's span would cost minutes of answers each time.
  Until the daemon runs again, [only the library's check](bug-counter-jump.md) applies.
- **Third fix.** A daemon that died between the contradiction of an unattended page and its next bound left a segment without answers, so its successor did not wait,
  and answered 1.6 s below the page. A start now takes the last answering segment as unattended, also behind segments that only continue its estimate. A restart during any
  contradiction of over 5 ms can therefore cost up to 141 s. `UndetectedCounterJumpKeepsTheOrderThroughASecondCrash` tests it with random steps and crashes.
- **Limit.** If the counter, the kernel's clock and the servers go back by the same amount, every input equals that of a shorter downtime. Readers cannot write to the page,
  so nothing records their answers. Only a wait for the segment's end at every restart would keep the order, and a restart must not interrupt the answers.
  `EqualJumpsOfTheCounterAndAllServersRepeatOnlyThatTime` tests it.
- **Test.** `tests/host/backward_counter_jump_test.cpp`, with the expected failure `UndetectedCounterJumpWithinADowntimeKeepsTheOrder`.
  Also `CounterMonitorTest`, `CounterFileTest` and `tests/system/test_counter_jump.py`, where time went back by 0.8 s without the second fix.
