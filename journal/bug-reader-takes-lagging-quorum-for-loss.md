# A reader took a lagging quorum for a loss (fixed)

- **Found by** `scripts/check-stream.sh`.
- **Shows as** a default reader that printed a revision with a gap, and without a late event of its predecessor, while one merger was cut off.
- **Cause.** Only that merger had read the late event yet. A quorum has what `list-merged` has released, but not everything that a reader has seen.
- **Fix.** A source whose copies come from an earlier listing of the same index counts as missing, so the reader waits: [stream-readers](stream-readers.md).
- **Test.** `RevisionSelectionTest.WaitsForAQuorumThatIsBehindTheHost`.
