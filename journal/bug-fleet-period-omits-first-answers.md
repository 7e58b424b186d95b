# The default fleet audit passed a history that began with wrong answers

- **Found by** the model tester of the fleet audit's fixes.
- **Showed as** exit code 0 for a host with 31 s of contradicted answers, which were 900 s ahead and the oldest that it retained.
- **Cause.** [The period omits misdated records](bug-contradicted-time-fails-fleet.md). In the middle of a history they leave a gap, but not at its start.
- **Fix.** A host that would pass, but has a gap or contradicted time outside the fleet's period, is reported over all its records.
  The first fix moved the period's start instead, which invented a gap.
- **Cost.** A third read of that host's history.
- **Test.** `FirstAnswersThatAreDatedAfterTheLastFailTheDefaultPeriod`.
