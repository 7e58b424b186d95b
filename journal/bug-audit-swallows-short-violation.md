# The audit dropped a violation that was shorter than a step of the estimate (fixed)

- **Found by** `scripts/check-promises.sh`.
- **Shows as** an audit that passed at 900 us although two reads had a bound of 998 us, during an acquisition.
- **Cause.** Each part starts where the previous one ended. If the estimate stepped back by more than a part's duration, that part became empty. The record of the failed run was lost, so this cause comes from reading.
- **Fix.** A part with a worse grade than its predecessor keeps up to 1 us.
- **Test.** `SpanGraderTest.ViolationThatIsShorterThanTheEstimatesStepBackIsListed`.
