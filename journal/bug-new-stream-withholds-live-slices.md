# A new stream with an absent merger never gets some of its first slices (fixed)

- **Found by** a model tester of the fixes after 0.6.0.
- **Shows as** readers that waited at a slice between the starts of the two running mergers.
- **Cause.** The second merger took the time before its own start for the past.
- **Fix.** It takes the earlier start of a peer: [stream-membership](stream-membership.md).
- **Test.** `NewMergerWithholdsOnlyTheSlicesBeforeItsNewPeersStart`.
