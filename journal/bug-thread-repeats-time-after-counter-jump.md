# Another thread repeated times after a backward jump of the counter

- **Found by** a model developer, and recorded as a limit of 0.6.0.
- **Showed as** a thread's answer below one that another thread of its process had got before, until the daemon found the jump.
- **Cause.** Each thread compared the counter only with its own last answer.
- **Fix.** The process keeps one recent answer for each page. A thread leaves the inline read once in each aligned period of 2^16 ticks, compares with that answer, and renews it if it is the first to do so.
  The period replaces the distance from the thread's last answer, so the inline read needs no new state.
- **Cost.** One out-of-line read in 22 us for each thread in a tight loop, and 64 bytes for each page file that a process has seen.
- **Limit.** A jump of under 2^16 ticks can escape. Separate processes are not ordered: a new one sees the page and the counter of an earlier instant, and a word that every reader could write would let any application stop the others' time.
- **Two worlds.** In one, a new process reads at counter value c. In the other, another process has read at c + 1 ms, and the counter and the kernel's clocks have jumped back to c. Until the daemon's next event,
  the new process has the same page, counter and clocks in both, and must answer in the first.
- **Test.** `CounterJumpTest.AnotherThreadGetsNoEarlierTime`.
