# A run with wrong rate bounds passed

- **Found by** a model's review of the promises.
- **Showed as** `passed`, whatever `rate_coverage` was. Only the swarm looked at it.
- **Cause.** The verdict on the `bound` promise read only the time's coverage.
- **Fix.** The promise also breaks if over 0.1% of a host's rate bounds exclude the true rate.
- **Cost.** A stored run with such a host now reads as `failed`, because the verdict is computed from its tallies.
- **Test.** `WrongRateBoundsOnOneHostBreakTheBoundPromise`. Two tests of the `calibration` promise gave a wrong rate with a narrow bound, and now give a bound that holds.

The scorer also allowed a carried answer beside liars a width of 200 us, which dated from a deleted 100 us bound. It now allows 100 us.
