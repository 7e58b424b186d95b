# The audit missed two kinds of stalled commit (fixed)

- **Found by** a model, by reading.
- **Showed as** nothing so far on a running system. The audit would pass time in which readers had no answer.
- **Cause.** A stall was recorded only if the commit replaced a segment that still answered, so not for the first answer after an outage. And the record stayed in memory for up to 10 s, in which a crash lost it.
- **Fix.** A stall of such a first answer is recorded from 1 ms on, and every stall is written at once.
- **Test.** `StalledCommitTest.ReportsALongStallOfTheFirstAnswerAfterAnOutage` and `StepEvidenceTest.StalledCommitIsWrittenAtOnce`.
