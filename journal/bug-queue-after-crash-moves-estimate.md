# A queue just after a crash in a detour moves the estimate

**Status:** open, and a regression since 0.5.0. Every interval still holds true time.

- **Found by** a comparison with 0.5.0 on 150 random scenarios, of which this one fell from 99.5% to 85% within 50 us, on each of four seeds.
- **Trigger.** Requests take a 740 us detour, the daemon crashes 4 s later for 20 s, and a standing queue of 188 us builds on the replies from 2 s before its restart.
- **Effect.** The estimate moves by the queue's length within a minute, and stays there until the queue ends, also after the detour. In `tests/simulate/queue_after_crash_test.cpp`,
  31% of the probes are within 50 us and 81% are answered. The p99 error is 174 us, against 23 us with 0.5.0 and 26 us with 0681a4c3, which answer all. Without the crash it is 4 us.
- **Cause.** Not established. It is not the new clamp in `align_with_levels`: without that, the figures are the same. The error grows over several blocks, so the suspect is
  [the local clock's likelihood](phase-likelihood.md). After the restart its variance is large and no direction is at its level, and it may take the replies' queue for a drift.
