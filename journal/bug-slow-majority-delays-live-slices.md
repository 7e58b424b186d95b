# Slow hosts delayed live slices without a limit

- **Found by** a model reviewer of the timeouts, before 0.6.0.
- **Showed as** live slices that were 25 s late despite `--source-timeout`, while half of six hosts took that long.
- **Cause.** A call waited three times the median source's latency, without a limit. It also waited 1 s for each 100 MB that was requested, even for a dead host.
- **Fix.** A new slice pays for the first wait from the shared budget of 10 s. The second is replaced by the bytes that do arrive. See [the invariant](stream-retrieval.md#waits).
- **Test.** `SlowMajorityDelaysNewSlicesByTenSecondsAndThenByATenthOfTheTime` and `HugeTransferStopsTheTimeoutButSavesNoTimeForASilentSource` in `call_deadline_test.cpp`.
