# The default fleet audit passed a history that began with wrong answers

- **Found by** the model tester of the fleet audit's fixes.
- **Showed as** exit code 0 for a host with 31 s of contradicted answers, which were 900 s ahead and the oldest that it retained.
- **Cause.** [The period omits misdated records](bug-contradicted-time-fails-fleet.md). In the middle of a history they leave a gap, but not at its start.
- **Fix.** If the host's period has under 12 s of violations, and less than the contradicted time, it starts earlier by the contradicted time.
- **Cost.** Those answers appear as a gap.
- **Test.** `FirstAnswersThatAreDatedAfterTheLastFailTheDefaultPeriod`.
