# The downtime after untraceable servers passed the audit

**Found by:** the model tester who checked the fixes of the audit.

**Symptom:** A host ran on servers that named `LOCL`, was stopped, and started again on traceable ones. The answers that
the page had given meanwhile passed `--fail-on-violation`.

**Cause:** The new daemon's first replies, or its other server names, replaced the references for the whole block that
held the recovered answers. A block that was written before the first status had no servers, and always passed. A
change to local clocks in the 10 s before a crash was never written.

**Fix:** A [holdover](bug-audit-passes-holdover-on-false-declarations.md) that begins in an untraceable period is
untraceable to its end. The daemon writes a block at once when more servers name a local clock than may lie, and than
in its last block.

References reach the history only with the status, so local clocks still left no record in the last second before a
crash, or during a disk fault that ended in one. Each segment that the host publishes on them now has a flag, which
the next daemon recovers with the page. Readers of all releases ignore that bit, and no format version changes.

**Cost:** Up to a second after a restart on traceable servers is still untraceable. A server that keeps changing its
reference can at most double the number of blocks.

**Test:** `TraceabilityTest.DowntimeBeforeARestartOnTraceableServersIsUntraceable`,
`DowntimeAfterAReloadThatReplacesTheServersIsUntraceable` and `LocalClocksJustBeforeACrashAreWritten`, and
`test_downtime_after_local_clocks_is_untraceable` in `tests/system/test_audit_downtime.py`. For the flag,
`LocalClocksDuringADiskFaultThatEndsInACrashAreUntraceable` and `UnwrittenHoldoverAfterLocalClocksIsUntraceable`.
