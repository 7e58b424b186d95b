# A reader reports a false gap if a merger dies during its download (fixed)

- **Found by** a model developer, in 3 of 7 runs of the benchmark that kills a merger at 90% load. No release had it.
- **Shows as** a `follow` that exits with 1 and names sources that "no longer have its events", two seconds before the takeover stores the slice again.
- **Cause.** The reader had read the manifest of the only copy. The surviving merger was [a quorum](stream-readers.md) without those events, although it had no revision at all yet.
- **Fix.** While no merger has a revision of a slice that the reader has not returned, all its sources are only missing.
- **Test.** `WaitsForTheTakeoverIfTheOnlyCopyVanishesDuringItsDownload`.
