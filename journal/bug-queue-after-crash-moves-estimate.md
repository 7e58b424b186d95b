# A queue just after a crash in a detour moves the estimate

**Status:** fixed before its release. Every interval held true time.

- **Found by** a comparison with 0.5.0 on 150 random scenarios, of which this one fell from 99.5% to 85% within 50 us, on each of four seeds.
- **Trigger.** Requests take a 740 us detour, the daemon crashes 4 s later for 20 s, and a standing queue of 188 us builds on the replies from 2 s before its restart.
- **Effect.** The estimate moves by the queue's length within a minute, and stays there until the queue ends, also after the detour. In `tests/simulate/queue_after_crash_test.cpp`,
  31% of the probes are within 50 us and 81% are answered. The p99 error is 174 us, against 23 us with 0.5.0 and 26 us with 0681a4c3, which answer all. Without the crash it is 4 us.
- **Cause.** The step detectors are not saved, so a restarted daemon could not see a step that happened while it was down, or just before. The levels stayed those of the old route, and every delay
  counted as queued. [The clock's variance](phase-likelihood.md) then grew, as designed, until a correction of -187 us was plausible, on which the six replies agreed, because they share one queue.
  The first guess, the clamp in `align_with_levels`, was wrong.
- **Fix.** A restored path's step detectors continue from its saved levels, so a downtime is handled like an outage of the network. No new field is saved.
- **Result.** On four seeds of 12 hosts, 100% of the probes are within 50 us, against 16 to 36%. The p99 error is 2.7 to 3.9 us; 0.5.0 has 31 to 42 us, because it missed the step too.
