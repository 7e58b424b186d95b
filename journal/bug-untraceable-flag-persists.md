# The untraceable flag stays set while local clocks are silent

**Found by:** the tester who reviewed the fixes of the daemon.

**Symptom:** Four of six servers named a local clock, and three of those were shut down. The host was synchronized on two
GPS servers and one local clock, but failed `audit --fail-on-violation` until a restart.

**Cause:** For [the flag](bug-audit-passes-untraceable-downtime.md), while more servers last named a local clock than may lie, a silent
server keeps its reference until the servers without a local clock have a quorum alone. The manual requires any fresh quorum without that server.

**Open.** A fix cleared the flag once any quorum had given agreeing replies after the silent servers' last exchanges expired. The next
tester showed that the published bound still came from the silent clocks then: with four of them 400 us ahead, beside two imprecise GPS
servers, the audit passed wrong answers for 7 to 30 s. The fix was reverted, because a false pass is worse than a false failure. A correct one
must know which servers the published bound rests on.

That tester also saw such a false pass without the fix, when three imprecise GPS servers were a quorum alone. No fix was attempted for that.

**Test:** The expected failures are `TraceabilityTest.QuorumWithOneLocalClockSupersedesSilentLocalClocks` and
`BoundOfSilentLocalClocksIsFlaggedBesideATraceableQuorum`. `BoundThatStillComesFromSilentLocalClocksIsFlagged` fails with the reverted fix.
