# A stopped merger makes a reader wait for expired slices (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** `follow` without `--from` waiting for as long as that merger's directory is served.
- **Cause.** The start was the lowest `first_slice` of any status.
- **Fix.** A status without heartbeats yields to a quorum with them: [stream-readers](stream-readers.md).
- **Test.** `FirstSliceOfAStoppedMergerYieldsOnlyToAQuorum`.
