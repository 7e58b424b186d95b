# A wide first estimate consumes the acquisition burst

**Fixed** in 0.6.0 by [one rule for the polls of a start](acquisition-rounds.md).

- **Found by** the model tester of the polling fixes.
- **Shows as** no lasting answers for 112 to 129 s at 8 s polls, and over 140 s at 16 s polls, after servers advertised 100 ms for the daemon's first 30 s.
- **Cause,** by reading: `has_gained_or_lost_estimate` tests whether an estimate exists, not whether its bound is within 1 ms.
