# A consent also permitted any later jump

- **Found by** the model tester of restarts.
- **Showed as** answers 1,024 weeks wrong, when the servers were unreachable at a backward consent and returned with another error.
- **Cause.** The consent erased the anchor and disabled the comparison with the system clock.
- **Fix.** A backward consent moves the anchor and the ceiling to the refused time. The comparison with the system clock stays, with an exception for the refused time.
- **Cost.** None.
- **Test.** `tests/host/jump_allowance_test.cpp`: `BackwardConsentCoversNoOtherJump` and `ConsentToAnImplausibleTimeCoversNoOtherTime`.
