# Threads got no answer while one of them attached the page

- **Found by** a model tester, who recorded clients' reads under faults.
- **Showed as** "unsynchronized" in all threads but one, at their first reads of a new page. The audit rightly passed that time, which had been [an unexplained observation](unexplained-observations.md).
- **Cause.** One caller in 2 ms could look for the page. The others did not wait for it, and read the old attachment.
- **Fix.** Only a finished attempt starts the 2 ms, so concurrent callers each attach. A read still waits for no other thread.
- **Test.** `ClockTest.EveryThreadFindsAReplacementAtItsFirstRead`.
