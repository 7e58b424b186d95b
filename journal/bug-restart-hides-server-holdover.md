# A restart gave `max_error` back to servers that showed a holdover

**Found by:** the model tester of the core; the lowest root distance by a model developer, by reading.

**Symptom:** Six servers with a constant 400 us and `max_error = "5us"` lost their reference. Their reference timestamp stopped before a restart, or their
root distance, stratum or reference ID changed during it. Proved answers were then up to 176 us outside their bound.

**Cause:** `ServerErrorLimit` compared each header with members that a restart reset: the last root distance, the source, the usual age of the
reference timestamp, and the lowest root distance before the first update.

**Fix:** Those are now a `HeaderBaseline`, which the calibration and the distrust record store. Every other member starts with the value that gives the largest
error. A calibration without the baseline still has the last stratum and root distance. If it shows that a constant root distance was not fully replaced, the reference timestamp
is overdue until its next update.

**Cost:** Up to 47 bytes for each server, behind flag 128 of the calibration. A server that is replaced or reconfigured during a downtime, and then has another constant root distance or source,
counts with its advertised value, as it does without a downtime. So does another address of its name that differs in that way. Removing `max_error` and adding it again ends that.
See [failover-inherits-baseline](bug-failover-inherits-baseline.md).

**Test:** `ConstantDistanceTest`, `ServerErrorLimitTest.EvidenceWithoutABaselineStillShowsAHoldover`, `RestoredStateTest.ReferenceIdOutlastsAReboot` and
`ReferenceIdOutlastsAKillBeforeTheFirstSave`.
