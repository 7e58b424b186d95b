# Two locations of one host duplicate its events (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** 100 rows for 50 events, and an empty log.
- **Cause.** Only the text of the locations was compared.
- **Fix.** An index has one source name: [stream-source-identity](stream-source-identity.md).
- **Test.** `IndexOfAnotherSourceFailsWithoutRejectingEitherIndex`.
