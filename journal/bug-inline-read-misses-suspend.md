# The inline read missed a suspend

- **Found by** a model developer, and recorded as a known issue of 0.6.0.
- **Showed as** `now()` that was wrong by the length of a suspend that stopped the TSC, until the daemon reacted, or for 3 s under a paused one.
- **Cause.** Only the out-of-line read [checked for a suspend](suspend-check.md).
- **Fix.** The inline read answers only within 2^16 ticks of the thread's previous answer, which no suspend fits into. It replaces the comparison for a backward jump, so it adds no branch. C++ programs must be rebuilt.
- **Cost.** Three alternating runs against 45846d31 on a fully loaded machine, in nanoseconds; the isolated calls include a timer.

  | Time between calls | 0.6.0 | Now |
  | --- | --- | --- |
  | None | 29.2 to 31.2 | 29.3 to 36.9 |
  | 10 us | 57 to 78 | 58 to 85 |
  | 100 us | 60 to 67 | 128 to 229 |
  | 1 ms | 75 to 82 | 189 to 255 |

- **Limit.** A thread has one last answer. If it alternates between the pages of two daemons, a paused one's page keeps the old limit of 2^33 ticks.
- **Test.** `SuspendReaderTest.SuspendEndsTheInlineRead`.
