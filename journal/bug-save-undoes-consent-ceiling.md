# A save in progress undid the lower ceiling of a backward consent

- **Found by** a model tester of the unreleased default `durable_ceiling`.
- **Showed as** a page that answered over 40 s past the durable ceiling, after a kill within a second of `accept-jump`.
- **Cause.** The earlier save reported its high ceiling as durable, while the next one lowered the file's.
- **Fix.** The consent also lowers what that save can report.
- **Test.** `JumpGuardTest.SaveInProgressDoesNotUndoTheLowerCeilingOfAConsent`.
