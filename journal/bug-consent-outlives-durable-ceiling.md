# Answers passed the saved ceiling after a backward consent

- **Found by** a model tester of 0.6.0.
- **Showed as** over 45 s of answers from a killed daemon with `durable_ceiling`, whose saved ceiling was 30 s ahead.
- **Cause.** The first segment after the consent ended at the old ceiling, and the next save lowered the one on disk.
- **Fix.** The consent lowers the page's limit first.
- **Test.** `JumpInvariantTest.DurableCeilingFallsWithAConsentToABackwardJump`.
