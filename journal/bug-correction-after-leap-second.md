# A correction soon after a leap second ended the answers for 3 minutes

- **Found by** a model tester of the unreleased settings record.
- **Showed as** `bound_too_wide` for 180 s, after a change of settings that retracts all exchanges in the 10 minutes after a leap second.
- **Cause.** The revoked decision steps the continuous scale by 1 s, and the shift monitors took that for a step of every server.
- **Fix.** The estimator is told of the step, as at an undecided month end.
- **Test.** `LeapSecondTest.CorrectionOfAllExchangesAfterALeapSecondGivesANewBoundAtOnce`.

A second model tester found a false `contradiction` after a correction 2 to 3 s after a leap second. The bound survived the revoked decision until the next update, and earlier replies were 1 s from it.
They are now dropped (`CorrectionJustAfterALeapSecondIsNoContradiction`).
